# The history missed definitions that also affected a temporary table

Found by a model tester of the PostgreSQL engine. `DROP SCHEMA ... CASCADE` and `DROP TYPE ... CASCADE` with only a temporary dependent
relation had no `schema_change`. Nor had a `CREATE TABLE AS` whose query created a temporary table.

## Cause

Only relations were counted, and a nested definition overwrote the outer one's relation.

## Fix

Only a command on a table, view, index or sequence can be exempt as temporary. A nested definition first counts the relation of the outer
one.

## Options that lost

Counting every object outside a temporary schema: a temporary table's defaults, triggers and rules have no schema of their own.

## Test

`branches::list_schema_changes` in `tests/system/postgres`.

## Cost and limits

`CREATE TYPE pg_temp.name AS (...)` was listed as a schema change, until [a later fix](history-misclassifies-temporary-objects.md).
