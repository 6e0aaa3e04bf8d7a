# The extension's transaction read a deleted branch

**Found by** a model tester of production setups. 15 s after a reset, deletion or purge, an open transaction read 5,000 rows of a table that
it had not touched.

**Cause.** Only the request for the lock checked the timeline.

**Still open.** The transaction reads a consistent snapshot, and cannot commit. Repeating the lookup once a second was tried twice and undone, because a
silent wrong commit is worse.

| Result of the failed read | Why it lost |
|---|---|
| `SQLITE_IOERR` | It [ended the transaction of a query](extension-read-ends-transaction-after-reset.md) |
| `SQLITE_INTERRUPT` | It [ended that of a write to a temporary table](../branches/interrupted-write-after-reset-ends-transaction.md) |
| `SQLITE_ABORT`, not tried | It could keep half of such a write |

Inside a transaction, SQLite calls no method of the VFS for a cached page. Only a trace or progress callback runs, and each would replace the application's.
`extension_reads_deleted_branch.py` and `extension_reads_cached_pages_after_reset.py` in `tests/known_issues` show it.
