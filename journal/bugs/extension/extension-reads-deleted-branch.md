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

## Cached pages

A query of cached pages still succeeded, because SQLite calls no `xRead` for a page in its own cache.

| Option | Result |
|---|---|
| A trace or progress callback | Not built. A connection has one of each, and no function returns the former one, so the application's would be lost |
| `cache_size = 1`, with a check in each read | Not built. SQLite keeps a transaction's written pages and an open cursor's pages at any size |
| A validation in `xFetch`, chosen | With a positive `mmap_size`, SQLite calls that method before it looks in its cache. The extension sets that size, and maps nothing |

**Cost.** A join of 100,000 lookups by key in cached pages took 49 to 56 ms of CPU instead of 39 to 48 ms, in three alternating runs on a busy machine. A query of cached
pages can wait for a paused node, for at most 120 s. It continues if the connection has failed.

**Test.** `drivers::refuse_cached_pages_after_a_reset` in the extension tests failed without the fix.

**Still open.** SQLite calls no method for the first page, which has the header and a short schema, nor for a cached page that a statement opens for writing. That write cannot commit.
`extension_reads_cached_pages_after_reset.py` in `tests/known_issues` shows the former.
