# After a reset, a query ended the extension's transaction

**Found by** a model tester of [the validation of reads](extension-reads-deleted-branch.md). The transaction's next write ran in
autocommit on the new timeline.

**Cause.** The validation failed a page read with `SQLITE_IOERR_READ`, after which SQLite rolls back.

**Fix.** The validation was undone. It [later returned](extension-reads-deleted-branch.md) with a result code that keeps the transaction.

**Test.** `drivers::keep_a_transaction_that_reads_after_a_reset_or_deletion` in the extension tests.

**Cost.** A revocation again stops the reads within the
documented 5 s instead of 1 s, so `drivers::report_a_revocation_during_a_read_transaction` waits that long.
