# `commit()` returned after a failed script had discarded the transaction

**Found by** a model tester of [the fix for a skipped `COMMIT`](bug-failed-script-makes-commit-silent.md). A Python script failed before
its `ROLLBACK`. The program handled the error and committed, and its earlier row was missing.

**Cause.** The client also sends `close` with a script that ends in `ROLLBACK`. The stream kept its transaction only for a skipped commit.

**Fix.** It keeps it for a skipped rollback too, as SQLite does.

**Test.** `keep_the_transaction_of_a_batch_that_skipped_its_rollback` in `crates/cli/tests/hrana`, which failed without the fix.
The fix has no cost.
