# `commit()` failed after a script had committed its transaction

**Found by** a model tester of [the rule for closing pipelines](../../decisions/hrana-closing-pipelines.md). In a transaction, Python ran the script
`COMMIT; PRAGMA foreign_keys = OFF`. `commit()` raised, although the rows were stored.

**Cause.** `close` failed to keep the pragma, so the client still assumed its transaction.

**Fix.** The pragma is kept only if the script began in autocommit. `COMMIT; SAVEPOINT s` failed likewise, so discarding a transaction
without changes no longer aborts the stream.

**Test.** `test_script_that_commits_before_refused_pragma` and `test_script_that_commits_before_refused_savepoint` in `tests/clients/python_transactions.py`.

**Cost.** The pragma of that script ends with it.
