# After a failed `RELEASE`, the extension's `ROLLBACK TO` committed rows

**Found by** a model tester of [the check for the outermost savepoint](extension-inner-rollback-loses-writes.md), with `journal_mode = off`. No release had it.

**Cause.** That check releases the savepoint after rolling back to it. Without a journal, the rollback undoes nothing.

**Fix.** The check runs only if no database of the connection has a write transaction, so it has nothing to commit.

| Option that lost | Reason |
|---|---|
| Remove the check | `ROLLBACK TO` and then `RELEASE`, the usual handling of that error, could not end the transaction |
| Skip it only without a journal | A virtual table can also ignore `ROLLBACK TO` |

**Cost.** A program that writes between the failed `RELEASE` and its `ROLLBACK TO` must run `ROLLBACK`.

**Test.** `drivers::commit_no_write_that_follows_a_failed_release` in the extension tests failed without the fix.
