# A fork or a takeover used the IDs of committed transactions again

Found by a model tester of PostgreSQL's recovery.

## How it showed

Five transactions wrote only an unlogged table. The next transaction of a fork, and of the branch after a kill, had the first one's ID.

## Cause

PostgreSQL commits a transaction without other WAL asynchronously, and relies on the WAL writer. An instance delays that process by 10 to 90 s.

## Fix

The library calls `ForceSyncCommit` in every transaction that has an ID.

## Test

`recovery::repeat_no_committed_transaction_id` in `tests/system/postgres/` failed before the fix.

## Cost

A transaction that writes only unlogged or temporary tables waits for one round trip to the log.
