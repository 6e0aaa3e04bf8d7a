# Half of an `@libsql/client` transaction committed despite `rollback()`

**Found by** a model tester of the clients. After a trigger's `RAISE(ROLLBACK)` refused a debit, the transaction's credit committed at once.

**Cause.** The node assumed that a client knows when `SQLITE_CONSTRAINT` has ended its transaction. This client uses Hrana 2, which has no `get_autocommit`,
and may have sent the next statement already.

**Fix.** In Hrana 1 and 2, such an error aborts the transaction until `ROLLBACK`. Doing so in Hrana 3 lost: its clients can ask, and get SQLite's answer.

**Cost.** A client of those versions must send `ROLLBACK` after `INSERT OR ROLLBACK` fails, as after any other constraint error.

**Test.** `tests/clients/libsql-client.js`, over both transports, failed without the fix.
