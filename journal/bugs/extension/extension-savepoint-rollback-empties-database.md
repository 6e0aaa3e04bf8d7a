# `ROLLBACK TO` through the extension deleted every table

**Found by** a model tester, in the query nodes' engine, and repeated through the extension. A connection had opened an empty branch, another created a table,
and the first ran `SAVEPOINT s; PRAGMA user_version = 2; ROLLBACK TO s; RELEASE s`. SQLite 3.40.1 does the same to a local file. A new connection was not
affected, because the extension reads the schema when it opens.

**Cause.** `btreeBeginTrans` decides from the previous transaction's page count that the file is empty, and `ROLLBACK TO` then initializes a new database.

**Fix.** If SQLite last saw the branch empty and it now has pages, the first write lock returns `SQLITE_SCHEMA`. SQLite repeats the statement, with the page count
that it has read by then. Refusing the commit of a new header lost, because a later `CREATE TABLE` in the transaction hides it.

**Cost.** In that state the legacy `sqlite3_prepare`, which does not repeat, reports `SQLITE_SCHEMA` once. That was not run.

**Test.** `drivers::keep_the_tables_of_a_branch_that_a_connection_last_saw_empty` in the extension tests. Its first case failed without the fix.
