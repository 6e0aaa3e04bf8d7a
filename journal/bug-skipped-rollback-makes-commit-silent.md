# `commit()` returns after a failed script has discarded the transaction

**Found by** a model tester of [the fix for a skipped `COMMIT`](bug-failed-script-makes-commit-silent.md). A Python script failed before
its `ROLLBACK`. The program handled the error and committed, and its earlier row was missing. At 35b8736, `commit()` raised an error.

**Cause.** The client also sends `close` with a script that ends in `ROLLBACK`. The stream keeps its transaction only for a skipped commit.

**Attempt, undone.** Keeping the transaction open, as SQLite does, was worse. A second tester showed that a connection's `executescript()`
hides the error, so a later `commit()` stored a `DELETE` that the script meant to roll back. Aborting the transaction and failing `close`
has not been tried.

**Test.** `tests/known_issues/skipped_rollback_makes_commit_silent.py`, an expected failure.
