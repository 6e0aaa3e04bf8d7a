# The writes of a failed commit were committed with the next transaction

**Found by** a model tester of [an earlier fix](busy-commit-makes-python-autocommit.md). A `with connection:` block of Python's
`libsql` failed with `SQLITE_BUSY`, and its retry debited twice. After `timeline_replaced`, every later read failed.

**Cause.** That fix failed the `close` behind a failed `COMMIT`, so that the client kept its transaction. The client's `__exit__` does not
roll back after a failed commit.

**Fix.** `close` succeeds after a failed `COMMIT`. The transaction is rolled back first, and `get_autocommit` says so.

**Cost.** In Python, [a repeated `commit()` returns](repeated-commit-reports-success.md).

**Test.** `control_statements::end_the_transaction_of_a_failed_commit_before_a_close` in the Hrana tests.
