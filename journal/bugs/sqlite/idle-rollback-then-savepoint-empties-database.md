# Two accesses bypassed the tracking of SQLite's page count

**Found by** a model tester of the fixes for [`ROLLBACK TO` around an empty database](savepoint-rollback-empties-database.md).

| After a reset to an empty database | Effect of a later `ROLLBACK TO` | Cause | Fix |
|---|---|---|---|
| A Hrana stream with a temporary table sends `ROLLBACK` outside a transaction, and another client creates tables | It deleted them | That statement skips the read of the page count, but the engine's own queries then set the count to zero | Every empty snapshot makes the count unknown |
| The extension's first access changes `journal_mode` from `truncate` | It undid nothing, or corrupted the branch | The pragma locks the file without reading the count, which the extension took for a read | After the lock of a running `journal_mode` pragma, the next transaction restarts its first write |

The first version of the second fix ignored that lock instead. Another model tester showed that a pragma which only mentions `journal_mode` in a
comment then deleted every table. A third showed that such a comment on the write itself still skipped the restart, so only the pragma's name counts.

**Tests.** `transactions::keep_the_tables_after_an_idle_rollback_on_an_empty_database` in the engine's tests, and the later cases of
`drivers::roll_back_savepoint_after_reset` in the extension tests.
