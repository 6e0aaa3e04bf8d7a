# An aborted transaction's pragmas stayed in effect

**Found by** a model tester of SQLite. `ignore_check_constraints` outlasted an abort by a full database, and an invalid row committed.

**Cause.** Only the recovery from a baton restored the state before the transaction.

**Fix.** Every abort restores it. **Still open** for a session that had temporary objects or `defer_foreign_keys` before the transaction: it must keep
its connection, on which no setting is ever undone. `tests/known_issues/abort_keeps_pragmas.py` shows that.

**Test.** `aborts::restore_the_pragmas_that_preceded_an_aborted_transaction` in the Hrana tests. The fix has no cost.
