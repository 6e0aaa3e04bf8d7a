# A write with `writable_schema` skipped indexes and triggers

**Found by** a model tester of the SQLite engine. With `PRAGMA writable_schema = ON` and 1,500 tables, 30 of 30 autocommit inserts missed their
`UNIQUE` index and their trigger, without an error. With 100 tables on a busy machine, 1 of 1,000 did.

**Cause.** An optimistic write is interrupted after 10 ms. With that pragma, `sqlite3InitOne` ignores every error except `SQLITE_NOMEM`, and
keeps the objects that it has parsed. The write compiled against that partial schema, and committed before the next progress check.

**Fix.** Such a session makes no optimistic writes.

The other ways to end a schema load leave nothing behind. A failed read is recorded, fails the statement and refuses its commit, and a test
shows that the next statement has the whole schema. A client's interrupt refuses the commit and aborts the transaction, and a connection with
this pragma parses its schema in each transaction.

**Tests.** `sandbox::keep_indexes_current_with_a_writable_schema` and `discard_the_schema_of_a_load_whose_read_failed` in the engine's tests.
The second passed before the fix too.

**Cost.** One more lookup for each autocommit write of such a session.
