# After a reset, the first write ended the extension's transaction

**Found by** a model tester of the clients. A program that continued after the error committed the transaction's remainder on the new timeline.

**Cause.** The refused lock had the code `SQLITE_IOERR_LOCK`, after which SQLite rolls back and enables autocommit.

**Fix.** That lock gets `SQLITE_ABORT`, [like a read](extension-reads-deleted-branch.md). The statement has written nothing yet, and each later write fails the same way.
If it was the transaction's first statement, SQLite drops the snapshot, as after `SQLITE_BUSY`, and the next statement begins on the new timeline.

**Test.** `drivers::keep_a_transaction_that_first_writes_after_a_reset` in the extension tests failed without the fix.
`keep_a_transaction_that_reads_after_a_reset_or_deletion` had expected the former code.
