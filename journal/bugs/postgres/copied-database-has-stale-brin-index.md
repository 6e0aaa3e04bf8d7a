# A fork that replayed `CREATE DATABASE` had a BRIN index that later missed rows

Found by a model tester of PostgreSQL's recovery.

## How it showed

After the same statements, an index scan found 400 rows in the parent and 8 in the fork.

## Cause

`STRATEGY wal_log` logs every page as a standard one, so its replay zeros a BRIN range map. The library took a checkpoint after the copy, but persisted it only for `file_copy`.

## Fix

Every `CREATE DATABASE` persists that checkpoint before its commit, so no committed copy is replayed. The WAL of an earlier release lacks the range map, so a
database that is recovered from it needs a `REINDEX` of its BRIN indexes.

## Test

`recovery::keep_the_brin_range_map_of_a_copied_database` in `tests/system/postgres/` failed before the fix.

## Cost

The statement waits for a persist, and in a new fork that stores the pages that its recovery rewrote.
