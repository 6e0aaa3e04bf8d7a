# A copied sequence repeated committed values

Found by a model tester of the PostgreSQL engine. After `CREATE DATABASE ... TEMPLATE`, `ALTER TABLE ... SET LOGGED` or `ALTER SEQUENCE ...
START WITH`, a fork or recovery returned values that committed rows already had.

## Cause

PostgreSQL copies the sequence's `log_cnt`, so up to 32 calls of `nextval` write no WAL. A local server shows it only after a crash, but
every fork is a recovery.

## Fix

After `ALTER TABLE` and `ALTER SEQUENCE`, `copied_pages.h` sets `log_cnt` to 0 in each sequence that got a new file. `CREATE DATABASE` takes
a checkpoint, after which `nextval` writes WAL. The larger libraries no longer fitted the one socket message that carried them to the
sandbox spawner, which now takes them from its own executable.

## Options that lost

A checkpoint after each `ALTER`: migrations and imports run thousands. `setval`: it needs a privilege and changes `currval`.

## Test

`sequences::keep_committed_values_of_copied_sequences` in `tests/system/postgres`.

## Cost and limits

One checkpoint for each `CREATE DATABASE`, during which it cannot be cancelled. Its duration was not measured.
