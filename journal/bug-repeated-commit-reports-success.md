# A repeated `commit()` returned after its transaction was rolled back

**Found by** a model tester of [an earlier fix](bug-failed-commit-is-committed-later.md). After a deferred foreign key had failed
`commit()`, the program inserted the parent row and committed. The child row was missing.

**Cause.** The reply to the failed commit reported autocommit, so Python's `libsql` began a new transaction, or sent nothing.

**Fix.** [The rule for closing pipelines](hrana-closing-pipelines.md): the client stays in an aborted transaction until `ROLLBACK` or
`BEGIN`. Queries run, because a `with` block never rolls back after its commit.

**Test.** `test_repeated_commit` and `test_begin_after_failed_commit` in `tests/clients/python_transactions.py`.

**Cost.** A retry without `rollback()` gets `TRANSACTION_ABORTED`. A `with` block then rolls back, so a loop of them needs one more attempt.
