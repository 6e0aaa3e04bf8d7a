# An aborted transaction's pragmas stayed in effect

**Found by** a model tester of SQLite. `ignore_check_constraints` outlasted an abort by a full database, and an invalid row committed.

**Cause.** Only the recovery from a baton restored the state before the transaction.

**Fix.** Every abort restores it. A session that had temporary objects or `defer_foreign_keys` before the transaction must keep
its connection, so its next statement sets the earlier values, or the defaults, on that connection.

**Test.** `aborts::restore_the_pragmas_that_preceded_an_aborted_transaction` in the Hrana tests. The fix has no cost.
