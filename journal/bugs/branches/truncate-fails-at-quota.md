# `TRUNCATE` failed at the storage quota

Found by a model tester of PostgreSQL tenants.

## How it showed

`TRUNCATE` of a table with an index gave `53100`. So did a `VACUUM` that had to create a visibility map.

## Cause

The page file system refused all growth of relations, including the first page of a new index.

## Fix

Growth is refused by process: only to a client's backend whose last writing statement is not `DROP`, `TRUNCATE` or `VACUUM`. Autovacuum
and the rebuild of indexes after a change of ICU are therefore exempt too.

## Options that lost

Exempting each file's first pages. `TRUNCATE` can also extend `pg_class`, and a large table has large maps.

## Test

`storage_quota::accept_only_statements_that_free_space` in `tests/system/postgres`.
