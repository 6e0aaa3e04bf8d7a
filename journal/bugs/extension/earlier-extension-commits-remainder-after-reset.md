# An earlier extension committed a transaction's remainder after a reset

**Found by** a model tester of [the validation of reads](extension-reads-deleted-branch.md). The extension of 565972fe got `SQLITE_IOERR` for a read after its
branch's reset. SQLite ended the transaction, so the program's next write committed on the new data.

**Cause.** The query node refused the reads of every client, although only the newest extension had a result code that keeps the transaction.

**Fix.** A read never validates the branch. The extension requests the validation itself, with a read of zero bytes, which every release of the node answers.
A header in the handshake lost, because [`serialize()`](extension-serializes-zeroed-pages.md) also needs reads that are not refused.

**Cost.** An extension of d95cb3f9 or earlier keeps reading its snapshot after a reset, and cannot write to it. The current one needs another round trip each second.

**Test.** `raw_pages::fail_only_validations_and_writes_after_a_reset` in the extension tests failed without the fix.
