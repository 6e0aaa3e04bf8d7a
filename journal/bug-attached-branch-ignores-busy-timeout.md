# The busy timeout of an attached branch never ends

**Found by** a model tester of the connectors. An `INSERT` with a timeout of 0.1 s waited for 10 s, and then displaced the lock's
holder.

**Cause.** Each retry takes the shared lock again, for which the extension ran pragmas. Any statement resets the busy handler's
count of attempts.

**Open:** `attached_branch_ignores_busy_timeout`. Skipping the pragmas in the shared lock that follows `SQLITE_BUSY` ended the wait,
but caused [stale reads](bug-attached-busy-retry-reads-stale-snapshot.md), and was reverted.
