# A transaction of the extension that can never write blocks every writer

**Found by** a model tester of the clients. A connection with an open cursor retried a write after another client's commit. All other writers got
`SQLITE_BUSY`.

**Cause.** The node keeps a granted lock for SQLite's retry on a new snapshot. Each retry on the same outdated snapshot kept it longer.

**Fix.** A second request on an outdated snapshot releases the lock, and gets `SQLITE_BUSY` without queueing.

**Test.** `stalled_locks::release_the_lock_of_a_file_session_that_retries_on_an_outdated_snapshot` in the engine tests failed without the fix.
