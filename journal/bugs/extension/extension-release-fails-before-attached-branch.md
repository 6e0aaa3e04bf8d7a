# A repeated `RELEASE` confirmed lost rows of an attached branch

**Found by** a model tester of [the interruptions after a failed `RELEASE`](extension-inner-rollback-loses-writes.md), with a temporary file that could not grow.

**Cause.** The extension detected a commit's failure in another database by the branch's uncommitted pages. A database that precedes the branch
fails before SQLite writes any.

**Fix.** The interruptions also begin when a `RELEASE` drops a write lock without `SQLITE_FCNTL_COMMIT_PHASETWO`, which SQLite sends at every commit.

**Test.** `drivers::abort_a_transaction_whose_release_fails_in_another_database` in the extension tests failed without the fix.
