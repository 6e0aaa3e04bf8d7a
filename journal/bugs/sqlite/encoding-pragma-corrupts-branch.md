# `PRAGMA encoding` corrupted a branch without tables

**Found by** a model tester of SQLite. After all tables were dropped, a session set another encoding and created a table. Other nodes got `SQLITE_CORRUPT`.

**Cause.** SQLite accepts the pragma while the schema is empty, and restores the header's encoding when it parses the schema. A pooled
connection had parsed it already.

**Fix.** Outside a transaction, [a pragma discards the parsed schema](deferred-keys-statement-cache.md). In one, the encoding is applied
only if `schema_version` is 0. Discarding the schema there is unsafe after a write to a temporary table.

**Test.** `deferred_transactions::keep_the_encoding_of_a_database_without_tables` in the Hrana tests.

**Cost.** In a deferred transaction the pragma counts as a read, so a later write can get `SQLITE_BUSY`.
