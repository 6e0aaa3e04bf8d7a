# A dump was refused with "no such table: sqlite_sequence"

**Found by** a model tester of the clients, after a migration had dropped the last `AUTOINCREMENT` table.

**Cause.** `sqlite_sequence` cannot be dropped, so the dump still empties it, but has no statement that creates it.

**Fix.** The import skips that statement if the table is missing.

**Test.** `import::import_a_dump_after_the_last_autoincrement_table_was_dropped` in the transfer tests failed without the fix.
