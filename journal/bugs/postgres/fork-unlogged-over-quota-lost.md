# A fork's unlogged rows beyond the quota were lost

Found by a model tester of PostgreSQL tenants.

## How it showed

A new fork accepted 140 MB of unlogged rows under a quota of 20 MiB. Its idle stop hung for two minutes, and emptied every unlogged table.

## Cause

A new fork deferred its data until it had written 16 MiB of WAL, so the quota never counted unlogged rows. The log then refused the
commit at the stop.

## Fix

The log [accepts what an instance has written](postgres-hangs-at-storage-quota.md). A fork also stops deferring once it has extended
relations by 32 MiB.

## Options that lost

Counting dirty pages. Recovery and hint bits dirty a parent's pages, which a fork that only reads must not copy.

## Test

`storage_quota::count_and_keep_unlogged_rows_of_a_fork` in `tests/system/postgres`.

## Cost and limits

An unlogged load can pass the quota by its shared buffers and its uncommitted pages, which are at most 256 MiB.
