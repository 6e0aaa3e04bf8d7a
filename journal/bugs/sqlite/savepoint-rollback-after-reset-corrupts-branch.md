# `ROLLBACK TO` through the extension corrupted a branch that a reset had emptied

**Found by** a model tester of [the opposite case](../extension/extension-savepoint-rollback-empties-database.md). The schema row of a rolled-back table was committed.
Another found that the opposite case still deleted every table if the page size was not 4,096.

**Cause.** `btreeBeginTrans` decides from the previous transaction's page count that the file has pages. Page 1 of an empty file is not journaled, so
`ROLLBACK TO` neither restores nor initializes it.

**Fix.** The first write lock restarts its statement whenever SQLite's page count and the snapshot disagree about emptiness. A read of page 1 counts only if it has
the header's page size, because `lockBtree` otherwise locks again before it stores the page count.

**Cost.** In that state a statement of the legacy `sqlite3_prepare` reports `SQLITE_SCHEMA` once. That was not run.

**Tests.** `drivers::roll_back_savepoint_after_reset` and `drivers::roll_back_savepoint_after_page_size_change` in the extension tests failed without the fix.
