# The backup API failed on a branch that its connection last saw empty

**Found by** a model tester of [the restart of a statement](../extension/extension-savepoint-rollback-empties-database.md).

**Cause.** The backup API does not retry after `SQLITE_SCHEMA`.

**Fix.** A lock returns that code only if the connection has an active statement. A backup commits by itself, so no `ROLLBACK TO` can follow its lock.

**Test.** `drivers::restore_backup_after_empty_read` in the extension tests failed without the fix.
