# PostgreSQL requests waited for commits that were not durable

**Found by** a model tester of the PostgreSQL fixes.

**Symptom.** Beside writers on a full disk, even `SELECT 1` hung. A `COMMIT` that waited for a lock blocked every request of its branch, including that of the lock's holder.

**Cause.** The attempted fix of [a fork that is ahead of its parent](postgres-fork-ahead-of-parent.md) held requests for each backend that had begun to commit before the last durable commit of WAL.
After `XACT_EVENT_PRE_COMMIT`, a backend can still wait for a lock, as for `NOTIFY` or `ON COMMIT DELETE ROWS`, and then for the log.

**Fix.** That wait is removed, so the earlier bug is open again. It loses nothing, and its entry lists the options.

**Test.** `sessions::serve_requests_while_a_commit_waits_for_a_lock` in `tests/system/postgres`.
