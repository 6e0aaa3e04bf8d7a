# A schema change's `previous_lsn` did not undo a `CONCURRENTLY` statement

Found by a model tester of PostgreSQL tenants.

## How it showed

A fork before `DETACH PARTITION CONCURRENTLY` returned 0 of 100 rows. A fork before `DROP INDEX CONCURRENTLY` had a unique index
that accepted duplicates.

## Cause

These statements commit several transactions, and the hook marked a schema change only when the statement had returned.

## Fix

`session_hooks.c` reports the first commit that happens inside a top-level definition, and no later one.

## Options that lost

An entry for each transaction. The newest, which the manual's recipe picks, would still be an intermediate state.

## Test

`branches::undo_concurrent_schema_changes` in `tests/system/postgres`.

## Cost and limits

The entry's own `lsn` is that of the statement's first commit, so a fork there has the intermediate state.
