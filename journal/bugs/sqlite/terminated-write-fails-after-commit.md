# A terminated session's write commits, and is reported as interrupted

**Found by** a model tester of commits. A session was terminated while its autocommit `INSERT` waited for the write quota. The client got
`SQLITE_INTERRUPT`, and the row was stored.

**Cause.** The wait ignored the interrupt. SQLite can also call the progress handler once more after a statement has committed, and the handler then
reported the interrupt.

**Fix.** An interrupt ends every wait that precedes the commit's record, which rolls the transaction back. After a commit, the handler interrupts only
a query, which can continue for long after a function has committed. Any error that follows a commit becomes `outcome_unknown`, except the constraint violation of `OR FAIL`, which commits in SQLite too.

**Test.** `interrupts::report_success_of_a_write_that_is_interrupted_during_its_commit` in the engine tests failed without the fix. It also covers
`COMMIT` and `RELEASE`.
