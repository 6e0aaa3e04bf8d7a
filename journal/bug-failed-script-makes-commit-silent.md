# A failed script discarded the writes that preceded it

**Found by** a model tester of [an earlier fix](bug-failed-commit-is-committed-later.md). Python's `libsql` inserted a row and ran a script
that failed before its `COMMIT`. `commit()` then returned, and the row was missing. In the last release `commit()` raised.

**Cause.** That fix rolled back before `close` after any failed statement, so the client had no transaction to commit.

**Fix.** If the transaction preceded the request and its `COMMIT` was skipped, `close` fails and the transaction stays open, as in SQLite.

**Still open.** A transaction that the script began, or whose `COMMIT` failed, is rolled back. A connection's `executescript()` hides the error,
and `commit()` returns. After the script's own `BEGIN`, it raised in the last release. Reporting an open transaction again lost:
the next write would run in autocommit, also in programs that handle the script's error.

**Tests.** `control_statements::keep_the_transaction_of_a_batch_that_skipped_its_commit` in the Hrana tests.
`tests/known_issues/commit_after_failed_script_reports_success.py` shows the open bug.
