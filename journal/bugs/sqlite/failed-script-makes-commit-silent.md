# A failed script discarded the writes that preceded it

**Found by** a model tester of [an earlier fix](failed-commit-is-committed-later.md). Python's `libsql` inserted a row and ran a script
that failed before its `COMMIT`. `commit()` then returned, and the row was missing. In the last release `commit()` raised.

**Cause.** That fix rolled back before `close` after any failed statement, so the client had no transaction to commit.

**Fix.** If the transaction preceded the request and its `COMMIT` was skipped, `close` fails. The transaction stays open, as in SQLite.
Aborting it was tried and undone, because that [discarded later scripts](failed-commit-discards-later-scripts.md).

**Test.** `control_statements::abort_the_transaction_of_a_failed_batch_only_if_it_skipped_a_rollback` in the Hrana tests.
