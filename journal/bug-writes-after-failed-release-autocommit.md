# After a failed `RELEASE`, the extension's writes committed at once, and `ROLLBACK` failed

**Found by** a model tester of [the interruptions after that failure](bug-extension-repeated-release-loses-writes.md).

**Cause.** Every statement was interrupted. An interrupted write enables autocommit. An interrupted `PRAGMA pagefork_error` left the interrupt flag set
while a cursor was open, which failed each `ROLLBACK`.

**Fix.** Only `RELEASE`, `COMMIT` and `END` are interrupted, because only they can report a commit. They are read-only, so the transaction stays open.
Removing the callback lost, because a plain retry of `RELEASE` would again confirm lost rows.

**Test.** `drivers::abort_a_savepoint_transaction_whose_release_fails` in the extension tests failed without the fix.

| Still open, in `tests/known_issues` | Reason |
|---|---|
| `extension_inner_rollback_loses_writes.py`: a `ROLLBACK TO` of an inner or unknown savepoint ends the interruptions | SQLite does not list its savepoints, and `ROLLBACK TO` the outermost one must end them |
| `extension_repeated_release_blocks_rollback.py`: a repeated `RELEASE` interrupts every statement until the open cursors are closed. By reading, a prepared write then enables autocommit | SQLite clears the flag only when no statement is active, and a trace callback has no other way to fail a statement |
