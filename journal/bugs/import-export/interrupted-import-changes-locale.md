# An interrupted PostgreSQL import left the dump's locale

Found by a model tester of suspected bugs.

## Symptom

After SIGINT during a long statement, the target kept the dump's locale. An early signal could leave a database named `pagefork_new_*`.

## Cause

The abandoned backend continued its statement, and blocked the rename that restores the locale. A signal also cancelled the replacement of the database at any step.

## Fix

The command terminates its own backend before it restores the locale. The replacement finishes after the first signal.

**Still open:** after SIGKILL, the empty target keeps the dump's locale. Avoiding that needs an import into the new database before it takes the target's name, which was not attempted.
`CREATE DATABASE` cannot be part of a transaction, so that order would instead leave the new database after every kill. `killed_import_changes_locale.py` in `tests/known_issues` shows it.

## Tests

`copies::restore_the_locale_after_an_interrupted_statement` in the `postgres` tests.
