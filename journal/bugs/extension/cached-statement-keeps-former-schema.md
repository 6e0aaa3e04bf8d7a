# After a reset to an empty database, a cached statement keeps the former schema

**Found by** a model tester of [the fix of the cookie](extension-keeps-schema-after-reset.md). A connection repeated its first `CREATE TABLE` after
the reset and `BEGIN IMMEDIATE`. It got `malformed database schema`, or later emptied another table.

**Cause.** SQLite creates an empty file's header in memory, always with the cookie 0. The cached statement had been compiled for that cookie, so
SQLite kept its parsed schema.

**Fix.** At the first write lock on such a file, the extension expires all statements of the connection, and restarts the running one. They are
compiled for the former schema's cookie, so their check makes SQLite discard that schema.

**Test.** `cached_pages::recompile_statements_after_a_reset_to_an_empty_branch` in the extension tests failed without the fix.
