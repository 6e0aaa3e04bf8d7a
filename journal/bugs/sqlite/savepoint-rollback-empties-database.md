# A rollback to the outermost savepoint deleted every table

**Found by** a model tester of the SQLite engine. After `SAVEPOINT s; PRAGMA user_version = 2; ROLLBACK TO s; RELEASE s`, the branch was an
empty database. No statement failed, and `integrity_check` passed.

**Cause.** `btreeBeginTrans` sets `BTS_INITIALLY_EMPTY` from the page count of the connection's previous access, before it reads the file. A
rollback to the outermost savepoint then runs `newDatabase`. On a local file that needs a connection's very first access to be such a write.
Here any transaction can get a new connection.

**Fix.** Before a client's statement, the engine runs `PRAGMA schema_version` on a connection that is new, or whose previous snapshot was
empty, if the current snapshot has pages.

**Test.** `transactions::keep_the_tables_after_a_rollback_to_the_outermost_savepoint` in the engine's tests.

**Cost.** One more statement for each new connection. Opening it has already read the first page.
