# `pagefork sql --json` failed on valid PostgreSQL scripts

**Found by** a model tester of workflows. `PREPARE s1` and `DISCARD ALL` failed the script, and a result in LATIN1 caused a panic.

**Cause.** To get the column types, the command prepared each statement, and the driver keeps named statements in the user's session.
The command also read values with an accessor that panics.

**Fix.** Nothing is prepared. The types come from the `RowDescription` of the query itself, which the SDK reads from the connection
because the driver discards them. A value that is not UTF-8 is an error. The driver's unnamed statements lost, because they return
binary values and still prepare queries for types.

**Test.** `commands::run_sql_command` in the PostgreSQL tests.
