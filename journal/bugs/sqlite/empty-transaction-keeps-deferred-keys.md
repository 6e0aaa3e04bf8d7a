# An empty transaction leaves `defer_foreign_keys` on

**Found by** a model tester of commits. After `PRAGMA defer_foreign_keys = ON; BEGIN; COMMIT`, the next transaction skipped `ON DELETE RESTRICT`.

**Cause.** The session ended an empty transaction without SQLite, which resets the pragma at the end of a transaction.

**Fix.** While the pragma is on, SQLite runs that `BEGIN` and its end.

**Test.** `transactions::reset_deferred_foreign_keys_after_an_empty_transaction` in the engine tests failed without the fix.
