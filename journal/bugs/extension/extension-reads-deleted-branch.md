# The extension's transaction read a deleted branch

**Found by** a model tester of production setups. 15 s after a reset, deletion or purge, an open transaction read 5,000 rows of a table that
it had not touched.

**Cause.** Only the request for the lock checked the timeline.

**Fix.** Before a read, the extension [asks the query node](earlier-extension-commits-remainder-after-reset.md) to repeat the lookup, at most once a second. Two earlier attempts were undone because of their result code:

| Result of the failed read | Effect |
|---|---|
| `SQLITE_IOERR` | It [ended the transaction of a query](extension-read-ends-transaction-after-reset.md), so the next write committed on the new timeline |
| `SQLITE_INTERRUPT` | It [ended that of a write to a temporary table](../branches/interrupted-write-after-reset-ends-transaction.md) |
| `SQLITE_ABORT`, chosen | It keeps the transaction, and can keep half of a statement's writes. The lost branch refuses their commit |

Another database would commit that half. A transaction that writes to one therefore gets `SQLITE_IOERR`, and the connection fails until it is reopened.
So does a transaction that has sent pages, because the pager discards them only after `SQLITE_IOERR`.
That failure did not last at first, and a model tester committed the remainder of a transaction of 3 MB on the new timeline.

**Cost.** One round trip and one lookup a second for a transaction that reads. If the log does not answer, the read continues after 2 s, and the next lookup follows
10 s later.

**Test.** `drivers::keep_a_transaction_that_reads_after_a_reset_or_deletion` in the extension tests failed without the fix. It used to accept the reads.

## Cached pages remain

`extension_reads_cached_pages_after_reset.py` in `tests/known_issues` shows that a query of cached pages still succeeds, on a consistent snapshot.
Inside a transaction, SQLite calls no method of the VFS for a page in its own cache.

| Option | Why it is no fix |
|---|---|
| A trace or progress callback | A connection has one of each, and no function returns the former one. The application's would be lost, as would the extension's once the application sets one |
| `cache_size = 1`, with a check in each read | SQLite keeps a transaction's written pages and an open cursor's pages at any size. An attached branch cannot get that pragma from a lock method, because it loads the schema |

These follow from SQLite's source, and were not built.
