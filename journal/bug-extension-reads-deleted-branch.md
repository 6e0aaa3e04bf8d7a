# The extension's transaction read a deleted branch

**Found by** a model tester of production setups. 15 s after a reset, deletion or purge, an open transaction read 5,000 rows of a table that
it had not touched.

**Cause.** Only the request for the lock checked the timeline.

**Fix.** A page request of a transaction without write access repeats the lookup once a second. The first attempt failed the read with `SQLITE_IOERR`, which
[ended the transaction](bug-extension-read-ends-transaction-after-reset.md). It now gets `SQLITE_INTERRUPT`, after which `sqlite3VdbeHalt` keeps the transaction of a
query, and rolls back that of a statement that writes to another database. `SQLITE_ABORT` lost, because it could keep half of such a statement.

**Cost.** One lookup a second while a transaction requests pages. An unanswered one delays the read by 3 s, and does not fail it.

**Test.** `drivers::keep_a_transaction_that_reads_after_a_reset_or_deletion` in the extension tests now requires the error, and failed without the fix.

**Still open.** Both cases read a consistent snapshot, and cannot commit.

| Script in `tests/known_issues` | Reason |
|---|---|
| `extension_reads_deleted_branch.py`: the transaction has the write lock | It may have written pages, which SQLite discards only after the result codes that end the transaction |
| `extension_reads_cached_pages_after_reset.py` | Inside a transaction, SQLite calls no method of the VFS for a cached page. Only a trace or progress callback runs, and each would replace the application's in every transaction |
