# After a failed `RELEASE`, the extension's writes committed at once, and `ROLLBACK` failed

**Found by** a model tester of [the interruptions after that failure](extension-repeated-release-loses-writes.md).

**Cause.** Every statement was interrupted. An interrupted write enables autocommit. An interrupted `PRAGMA pagefork_error` left the interrupt flag set
while a cursor was open, which failed each `ROLLBACK`.

**Fix.** Only `RELEASE`, `COMMIT` and `END` are interrupted, because only they can report a commit. They are read-only, so the transaction stays open.
Removing the callback lost, because a plain retry of `RELEASE` would again confirm lost rows.

**Test.** `drivers::abort_a_savepoint_transaction_whose_release_fails` in the extension tests failed without the fix.

[An inner `ROLLBACK TO`](extension-inner-rollback-loses-writes.md) and [an open cursor](extension-repeated-release-blocks-rollback.md) needed later fixes.
