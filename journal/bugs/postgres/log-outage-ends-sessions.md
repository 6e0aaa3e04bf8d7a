# A log outage ended PostgreSQL sessions after 10 s

Found by a model tester of PostgreSQL tenants.

## How it showed

With two of three log nodes paused for 20 s, a statement got `08006` after 10 s, and its transaction was lost.

## Cause

`confirm_ownership` returned the timeout of its first request.

## Fix

It repeats the request for 120 s, as reads and commits do. It then fails without fencing the branch, because a failed confirmation
leaves no file in doubt.

## Test

`sessions::hold_statements_during_a_log_outage` in `tests/system/postgres`.

## Cost and limits

A new connection still fails after 10 s.
