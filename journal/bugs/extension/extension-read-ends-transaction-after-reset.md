# After a reset, a query ended the extension's transaction

**Found by** a model tester of [the validation of reads](extension-reads-deleted-branch.md). The transaction's next write ran in
autocommit on the new timeline.

**Cause.** The validation failed a page read with `SQLITE_IOERR_READ`, after which SQLite rolls back.

**Fix.** The validation is undone. The transaction reads its snapshot, and its write fails. Another result code lost: once SQLite has written
pages, it discards them only after `SQLITE_IOERR` or `SQLITE_FULL`. A lookup that fails in an outage would need its own rule too.

**Test.** `drivers::keep_a_transaction_that_reads_after_a_reset_or_deletion` in the extension tests.

**Cost.** An open transaction again reads a reset or deleted branch. That stores nothing. A revocation again stops its reads within the
documented 5 s instead of 1 s, so `drivers::report_a_revocation_during_a_read_transaction` waits that long.
