# A fork broke a new bloom index on an unlogged table

Found by a model tester of PostgreSQL instances.

## How it showed

On version 18, an `INSERT` in the fork failed with `could not read blocks 0..0`.

## Cause

`blbuildempty` writes the init fork through generic WAL, which logs nothing for an unlogged relation. The page stayed in shared buffers until the next checkpoint.

## Fix

Before a commit, the library logs the init fork of each unlogged index that the session has built, also with `CONCURRENTLY`. An index that is already broken needs a `REINDEX`.

## Test

`recovery::keep_the_init_fork_of_a_bloom_index` in `tests/system/postgres/` failed before the fix on version 18.

## Cost

One more image in the WAL for each page of an init fork.
