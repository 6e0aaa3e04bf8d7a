# An interrupted PostgreSQL import left the dump's locale

Found by a model tester of suspected bugs.

## Symptom

After SIGINT during a long statement, the target kept the dump's locale. An early signal could leave a database named `pagefork_new_*`.

## Cause

The abandoned backend continued its statement, and blocked the rename that restores the locale. A signal also cancelled the replacement of the database at any step.

## Fix

The command terminates its own backend before it restores the locale. The replacement finishes after the first signal.

**Still open:** after SIGKILL, the empty target keeps the dump's locale. `killed_import_changes_locale.py` in `tests/known_issues` shows it. The first three rows were tried on stock PostgreSQL 15.

| Attempt | Result |
|---|---|
| Create or rename the database in the import's transaction | `CREATE DATABASE cannot run inside a transaction block`, and `current database cannot be renamed` |
| Rename it from a second session during the import | `database "n" is being accessed by other users`. So the locale and the rows need two commits, and a kill can fall between them |
| Import into the new database, and exchange the names afterwards | A successful import is wrong: a materialized view of `current_database()` has the temporary name, and a script's `ALTER DATABASE postgres SET` is lost. Every kill also leaves that database, which makes `export` refuse the branch |
| A statement on the server that waits for the import's end, and renames the former database back | Not built. A statement is terminated 0.5 s after its session ends |

## Tests

`copies::restore_the_locale_after_an_interrupted_statement` in the `postgres` tests.
