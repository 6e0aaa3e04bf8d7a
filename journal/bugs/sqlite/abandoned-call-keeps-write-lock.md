# An abandoned function call kept the write lock

**Found by** a model tester of the known bugs. 15 s after a client had left during one large `json_patch`, another writer got
`SQLITE_BUSY`.

**Cause.** The call checks no interrupt, and the lock was renewed until it returned.

**Fix.** The lock's [stall check](../import-export/stalled-import-keeps-lock.md) succeeds once the statement is interrupted or its task is
dropped. The call itself still runs to its end.

**Cost.** One allocation for each task, and up to three for each statement that holds the lock.

**Test.** `release_the_lock_of_a_stopped_statement_that_does_not_yield` in the engine tests.
