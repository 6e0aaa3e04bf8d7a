# A PostgreSQL export lacked the rows of a table that a migration rewrote

Found by a model tester of the connectors.

## Symptom

An export that began during `ALTER TABLE ... TYPE` succeeded without any row of that table.

## Cause

`pg_dump` takes its snapshot, and then waits for its locks. A rewritten or truncated table is empty for an older snapshot. A table or column that has taken another's name has the same effect.

## Fix

The command exports a snapshot, records each table's name, OID, file and columns in it, and passes it to `pg_dump`. The first output of `pg_dump` shows that it holds its locks.
The command then compares the record with the current catalog, and starts again if a table differs. It has written nothing by then.

A model tester of this fix found that the rename of an enum value gave a dump whose rows had the new label, and whose type had the old one. No lock prevents that,
so the command compares the labels after `pg_dump` has ended, and fails if one differs.

## Rejected options

A fork has no unlogged rows, and a `read` token cannot create one. Locks in the command's own session would deadlock with a migration that queues before `pg_dump`.

## Tests

`copies::export_during_a_migration` in the `postgres` tests, with a `read` token and an unlogged table.

## Cost

An export has a second session until `pg_dump` has its locks, unless the database admits only one. It fails if ten attempts in a row meet such a change.
