# The busy timeout of an attached branch never ends

**Found by** a model tester of the connectors. An `INSERT` with a timeout of 0.1 s waited for 10 s, and then displaced the lock's
holder.

**Cause.** Each retry takes the shared lock again, for which the extension ran pragmas. Any statement resets the busy handler's
count of attempts.

**First attempt.** Skipping the pragmas in the shared lock that follows `SQLITE_BUSY` ended the wait,
but caused [stale reads](attached-busy-retry-reads-stale-snapshot.md), and was reverted.

**Fix.** A lock skips the pragmas only if no statement has started or returned since `SQLITE_BUSY`, so none can have changed the locking mode. The extension
resets the run count of the active statements at that result. A new run has a count above 0 even at the same address, and a return from `sqlite3_step`
raises the step count.

**Cost.** `SQLITE_STMTSTATUS_RUN` of those statements restarts at 0.

**Test.** `drivers::end_the_busy_timeout_of_an_attached_branch` in the extension tests failed without the fix.
