# With `auto_vacuum`, a refused index blocks deletes from other tables

**Found by** a model tester of the lock and index fixes.
With `auto_vacuum = full` and an index on `round(price, 2)`, the extension's `DELETE` from another table got `SQLITE_IOERR`.
So does `SELECT count(*)` on the indexed table if the planner selects the index.

**Cause.** Moving a page of the index updates its parent, and the extension refuses to read the root page.

**Open:** `auto_vacuum_refuses_unrelated_delete`. A VFS cannot tell whether SQLite reads a page to move it, count its entries or
search it. Refusing only writes would let lookups return [wrong answers](extension-writes-stale-expression-index.md), which is
worse than this error, so the refusal stays.
