# A statement that was refused for memory dropped earlier FTS5 terms

**Found by** a model tester of the SQLite engine. A transaction inserted into an FTS5 table, a later statement got `quota_exceeded`, and the
client committed. In about 1 of 45 such refusals, `MATCH` then missed the committed rows.

**Cause.** FTS5 writes its pending terms when a statement opens its journal. After `SQLITE_NOMEM`, SQLite rolls back only that statement,
and the terms with it. This is inferred from the symptoms and the source, and was not traced.

**Fix.** A statement that fails on an allocation, a read or a write rolls back its whole write transaction, which SQLite already does for a
statement without a journal. That `ROLLBACK` may exceed the memory limit, so that it cannot fail in turn.

**Test.** `transactions::roll_back_a_write_transaction_after_a_failed_allocation` in the engine's tests checks the rollback. The lost terms
depend on which allocation fails, and only the tester's script searched for that.

**Cost.** The client must repeat the transaction, also where repeating the statement would have been safe.
