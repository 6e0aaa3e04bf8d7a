# After a reset, a write to a temporary table ended the extension's transaction

**Found by** a model tester of [the second validation of reads](../extension/extension-reads-deleted-branch.md). The next `INSERT` committed on the new timeline, despite `rollback()`.

**Cause.** The page read got `SQLITE_INTERRUPT`, which keeps the transaction only for a read-only statement.

**Fix.** The validation is undone. Failing only read-only statements lost: it adds a special case, and writers and cached pages would still be stale.

**Cost.** An open transaction again reads a reset or deleted branch.

**Test.** `drivers::keep_a_transaction_that_reads_after_a_reset_or_deletion` in the extension tests failed without the fix.
