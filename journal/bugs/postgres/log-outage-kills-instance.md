# A log outage of 15 s killed a PostgreSQL instance

Found by a model tester of PostgreSQL tenants.

## How it showed

A commit was in flight while the log was paused. When the log returned, the node killed the instance with "the commit was built on
base_lsn=87, but head_lsn=88", which emptied its unlogged tables.

## Cause

The append timed out after 10 s, and was applied later. The volume built a new commit with a new request ID, and took its
`HeadMoved` for a takeover.

## Fix

A PostgreSQL commit whose outcome is unknown is resent with the same request ID for up to 120 s, so the log returns its recorded
result.

## Options that lost

Adopting the new head while the ownership is still valid. That would be a second mechanism for what request IDs already do.

## Test

`sessions::hold_statements_during_a_log_outage` in `tests/system/postgres`.
