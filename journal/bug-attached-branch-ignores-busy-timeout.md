# The busy timeout of an attached branch never ended

**Found by** a model tester of the connectors. An `INSERT` with a timeout of 0.1 s waited for 10 s, and then displaced the lock's
holder.

**Cause.** Each retry takes the shared lock again, for which the extension ran pragmas. Any statement resets the busy handler's
count of attempts.

**Fix.** A shared lock that follows `SQLITE_BUSY` in the same statement runs no SQL, because the first attempt has. The callback
at the end of each statement clears that state.

**Test.** `end_the_busy_timeout_of_an_attached_branch` in the extension tests.
