# After a failed `RELEASE` and an inner `ROLLBACK TO`, the extension confirmed lost writes

**Found by** a model tester of [the interruptions after a failed `RELEASE`](extension-repeated-release-loses-writes.md). The next `RELEASE` succeeded
without the rows from before the inner savepoint.

**Cause.** Any `ROLLBACK TO` ended the interruptions, because SQLite does not list its savepoints. They also began only if a method of the branch failed,
and not if the commit failed in a temporary file or at a refused super-journal.

**Fix.** Before a `ROLLBACK TO` in that state, the trace callback rolls back to the savepoint, releases it, and creates it again. The interruptions end only if
the connection was in autocommit in between. That release needed [a later fix](extension-rollback-to-commits-rows.md). They also begin when a `RELEASE` unlocks a branch that has uncommitted
pages, or whose super-journal was refused.

| Option that lost | Reason |
|---|---|
| Accept only `ROLLBACK` | A program that uses only savepoints could never end its transaction |
| Record each `SAVEPOINT` | It needs a trace callback on every connection, which would replace the application's |

**Tests.** `drivers::commit_after_a_failed_release_only_after_a_full_rollback` and `drivers::abort_a_transaction_whose_release_fails_in_another_database`
in the extension tests failed without the fix. 746 random sequences of savepoints, cursors and writes above the quota agreed with a model.
