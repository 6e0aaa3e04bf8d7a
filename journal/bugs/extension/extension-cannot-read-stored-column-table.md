# The extension could not read a table with an indexed stored column

**Found by** a model tester of [the fix for that index](update-corrupts-index-of-stored-column.md). With Debian's SQLite, even a `SELECT` that needs no
index got `SQLITE_IOERR`.

**Cause.** The node listed the table's root page like that of an index, and the extension refused every read of it.

**Fix.** The list now separates tables from indexes. The extension refuses a table's root only in a write transaction. After a read of it, SQLite could
write from its cache, so that transaction cannot take the write lock, and the next one discards the cache. The separator is an entry with the root 0,
because an installed extension could not decode a new response. That extension keeps refusing the reads.

**Cost.** A transaction that reads such a table cannot write to any other. The pager's cache is discarded after each such read.

**Test.** `indexes::refuse_updates_of_indexed_computed_values_in_system_library` in the extension tests failed without the fix.
