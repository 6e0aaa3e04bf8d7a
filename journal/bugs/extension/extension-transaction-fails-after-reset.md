# The extension's write failed after a reset that had already completed

**Found by** a model tester of recorded requests. Within 250 ms of `SQLITE_BUSY` the branch was reset, and the next write got `timeline_replaced`.

**Cause.** The request for the lock outlives its transaction, and its result was compared with the next transaction's snapshot.

**Fix.** If an earlier request has failed or has found another timeline, the session requests the lock again.

**Test.** `cached_pages::write_after_a_busy_lock_and_a_reset` in the extension tests failed without the fix.
