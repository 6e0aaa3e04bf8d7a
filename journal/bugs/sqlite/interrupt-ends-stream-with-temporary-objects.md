# An interrupt ended a WebSocket stream with temporary objects

**Found by** a model tester of the SQLite fixes. After a cursor was closed during its statement, every later statement failed with
`SQLITE_INTERRUPT`.

**Cause.** A statement was stopped by dropping its future, which drops the connection and its temporary database.

**Fix.** A closed cursor or an ended token requests an `Interrupt`. It fails the progress handler, the commit, and the waits for a lookup,
the lock or the reader, and SQLite rolls back as after any error. Keeping the connection of a dropped future lost: all its file I/O fails,
the rollback of the temporary database included. A statement that reaches no such check within 30 s is still dropped.

**Test.** `control_statements::keep_temporary_tables_when_a_statement_is_interrupted` in the Hrana tests.

**Cost.** Over WebSocket, a compilation or one long function call can run for up to 30 s after its interrupt. It sends and commits nothing.
