# A statement committed, and then reported an error

**Found by** a model tester of the clients. `PRAGMA main.user_version = 5` after a setting got `SQLITE_MISUSE`. A query with two calls of
FTS4's `optimize()` got `SQLITE_READONLY` after the first had committed.

**Cause.** A schema prefix or quotes made a pragma count as a session setting. A commit consumed its transaction's write access.

**Fix.** A commit clears the unused settings whatever its text was, and keeps the write access. Pragma names are parsed with prefix and
quotes. A statement that still fails after a function has committed reports `outcome_unknown`.

**Test.** `control_statements::report_no_error_for_a_statement_that_committed` in the Hrana tests. The fix has no cost.
