# `pagefork sql` reported a committed script as never sent

Found by a model tester of users' workflows.

## Symptom

The query node stopped during the last statement, which committed. The command failed with "cannot connect".

## Cause

A further request asks whether a transaction is still open, and its error became the script's.

## Fix

That error is ignored if no transaction can be open: no statement since the last `COMMIT` or `ROLLBACK` contains `BEGIN`, `SAVEPOINT`
or `START`. Otherwise the error says that the script may have been applied. A failed later request names its line. A PostgreSQL
statement's error has its SQLSTATE, and says when its outcome is unknown.

## Rejected options

A conditional step in each batch would give SQLite's exact state, but has no counterpart in `tokio-postgres`.

## Tests

`report_a_committed_script_as_successful_when_closing_fails` in the `operations` tests.
