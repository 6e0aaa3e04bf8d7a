# The writes of a failed commit were committed with the next transaction

**Found by** a model tester of [an earlier fix](bug-busy-commit-makes-python-autocommit.md). A `with connection:` block of Python's
`libsql` failed with `SQLITE_BUSY`, and its retry debited twice. After `timeline_replaced`, every later read failed.

**Cause.** That fix failed the `close` behind a failed `COMMIT`, so that the client kept its transaction. The client's `__exit__` does not
roll back after a failed commit.

**Fix.** `close` succeeds after a failed `COMMIT`. The transaction is rolled back first, and `get_autocommit` says so.

**Still open.** The client then sends no request for a repeated `commit()`, which returns as if it had committed. The last release had this after
`unavailable` and after a deferred foreign key with a further statement. Where it reported "no transaction is active", the silence is new.
The client's only state is that one flag, and each other answer is worse:

| Answer | Result |
|---|---|
| In a transaction, stream closed | The next transaction's first write runs in autocommit |
| In a transaction, stream aborted | Statements fail until a `rollback()` that the released manual does not require |
| In a transaction, which the next write begins anew | A connection with `isolation_level=None` never commits that write |

**Tests.** `control_statements::end_the_transaction_of_a_failed_commit_before_a_close` in the Hrana tests.
`tests/known_issues/repeated_commit_reports_success.py` shows the open bug.
