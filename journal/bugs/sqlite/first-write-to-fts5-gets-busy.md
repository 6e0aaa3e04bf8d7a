# A first write to FTS5 got `SQLITE_BUSY`

**Found by** a model tester of SQLite. A second one found that, once FTS5 connections were [not pooled](deferred-keys-statement-cache.md),
192 of 400 transactions of Python's `libsql` failed.

**Cause.** The client's `describe` ran the deferred `BEGIN`. Connecting the virtual table read the database, which fixed the snapshot
before the write took the lock.

**Fix.** A description leaves the `BEGIN` pending. Pooling these connections again would only have made the failure rare, and would
have restored the false reports of `integrity_check`.

**Test.** `deferred_transactions::take_no_snapshot_for_a_description` in the Hrana tests.

**Cost.** Such a description parses the schema on a connection of its own.
