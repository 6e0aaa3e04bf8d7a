# Nine scripts for which an import differed from psql

**Found by** a model tester of the API.

| Symptom | Cause | Fix |
|---|---|---|
| Wrong text after a `SET client_encoding` that is not UTF-8 itself | The import restored the former encoding | It does so only in a block, and if the setting still has the alias `UNICODE` that the import assigned |
| `BEGIN READ WRITE` stayed read-only | The mode was ignored | The preceding transaction ends with a read-write default |
| A syntax error for a `COPY ... WITH (...)` that is not UTF-8 | `ENCODING` followed the list | It is inserted in the list |

**Test.** `imports::match_psql` has these three.

The other cases were fixed later, mostly with commands of the preloaded library.

| Symptom | Cause | Fix |
|---|---|---|
| Wrong text after an assignment of `UNICODE`; refused savepoints, role names and result columns | The import switched `client_encoding`, and only for statements that are not UTF-8 | It switches the connection's encoding and leaves the setting alone |
| A function kept a dropped domain constraint | PL/pgSQL keeps an expression's state for the real transaction | Plans are discarded after each transaction with a utility command |
| A function's DDL failed on pending key checks, and its handler stored other rows | Checks are postponed for circular rows | The import is refused. Checking earlier would refuse those rows |
| `SET TRANSACTION READ WRITE` was refused, and `ROLLBACK AND CHAIN` kept a savepoint's mode | The script's transaction is a savepoint | The library sets the mode |
| A trailing byte 0x5c was taken for a backslash | The splitter ignored the encoding | It skips the byte after a lead byte |
| A statement named `s1` was refused | The driver's prepared statements have such names | Syntax checks use the unnamed statement, and `COPY` tries the next name |
| A new enum value was refused | It is uncommitted | It is accepted if the import has created every enum that it alters |

A new value of an enum that existed before stays refused, because a failed import would leave it in indexes.

**Tests.** `imports::match_psql_in_session_state` and `imports::leave_nothing_after_failure`.

**Cost.** One more round trip for each statement other than `INSERT`.
