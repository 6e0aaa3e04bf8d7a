# A repeated recovery lost the commits of a database made with `file_copy`

Found by a model tester of the PostgreSQL engine. After a kill or fork during a recovery, a database created with `STRATEGY file_copy`
lacked its own rows and had its template's later ones, or had no files.

## Cause

The replay copies the template's current files. PostgreSQL prevents a late replay with a checkpoint, which a new fork did not persist. The
next recovery then persisted the template's later pages with the old `pg_control`.

## Fix

`CREATE DATABASE` waits for a persist before its commit if a checkpoint began during it. For the WAL of earlier releases, a recovery is
persisted only with its closing checkpoint. Encoded pages count as progress of a start, so that this persist cannot time it out under a low
write quota.

## Options that lost

Persisting after every `CREATE DATABASE`: each fork with a test database would store its pages as well as their WAL.

## Test

`database_copies::keep_file_copies_in_repeated_recoveries` in `tests/system/postgres`. Either half of the fix satisfies it.
`persist_a_recovery_only_after_its_checkpoint` in `crates/query/volume` covers the second.

## Cost and limits

A recovery keeps all its dirty pages in the query node's memory and spill file. If that disk is full, it still persists them early, so
`file_copy` WAL of an earlier release is unprotected in that case.
