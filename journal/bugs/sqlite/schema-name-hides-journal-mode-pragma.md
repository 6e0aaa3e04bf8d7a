# A quoted schema name hid a `journal_mode` pragma from the extension

**Found by** a model tester of [the tracking of the page count](savepoint-rollback-empties-database.md). With a branch attached as `"acme--dev"` and reset to an
empty database, `ROLLBACK TO` undid nothing after a change of the journal mode.

**Cause.** The extension looked for comments, `=` and `(` inside quotes too.

**Fix.** It splits the statement into tokens, and matches the pragma's name as one.

**Test.** `drivers::roll_back_a_savepoint_in_a_schema_whose_name_has_delimiters` in the extension tests failed without the fix.
