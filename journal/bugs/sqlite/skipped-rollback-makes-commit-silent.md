# `commit()` returned after a failed script had discarded the transaction

**Found by** a model tester of [the fix for a skipped `COMMIT`](failed-script-makes-commit-silent.md). A Python script failed before its
`ROLLBACK`. The program handled the error and committed, and its earlier row was missing. At 35b8736, `commit()` raised an error.

**Cause.** The client also sends `close` with a script that ends in `ROLLBACK`, and the reply reported autocommit.

**Fix.** [The rule for closing pipelines](../../decisions/hrana-closing-pipelines.md): the transaction is aborted, and `close` fails. Keeping it open, as
SQLite does, was tried first and undone. A second tester showed that a connection's `executescript()` hides the error, so a later `commit()`
stored a `DELETE` that the script meant to roll back.

**Test.** `control_statements::abort_the_transaction_of_a_failed_batch_only_if_it_skipped_a_rollback` in the Hrana tests, and
`test_script_that_skips_rollback` in `tests/clients/python_transactions.py`.
