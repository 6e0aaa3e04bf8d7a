# A log outage of over ten minutes emptied the unlogged tables of an idle instance

Found by a model tester of suspected bugs.

## How it showed

The log was paused for 634 s during an idle stop. The node killed the instance, and the next login found no unlogged rows.

## Cause

A stop times out after 600 s without a file operation or a retry. The store client resends a commit with an unknown outcome within one attempt, so no retry was counted.

## Fix

The timeouts of a start and a stop do not run while a commit is pending.

## Test

`outlast_a_commit_during_a_log_outage` in `crates/query/postgres/src/instance.rs`, in virtual time.
