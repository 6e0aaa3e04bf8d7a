# After a reset to an empty database, `ROLLBACK TO` undid nothing

**Found by** a model tester of [the fix for the opposite case](savepoint-rollback-empties-database.md). A Hrana stream with a temporary
table kept its connection across the reset. Its next transaction rolled back to its outermost savepoint, and committed the discarded table.

**Cause.** SQLite's page count was still above zero, so it did not set `BTS_INITIALLY_EMPTY`, and no journal had the first page.

**Fix.** The engine reads the page count for each snapshot, unless both it and the previous one have pages, or the connection is new and the
snapshot empty.

**Test.** `transactions::roll_back_to_the_outermost_savepoint_after_a_reset_to_an_empty_database` in the engine's tests.
