# Nine scripts for which an import differed from psql

**Found by** a model tester of the API.

| Symptom | Cause | Fix |
|---|---|---|
| Wrong text after a `SET client_encoding` that is not UTF-8 itself | The import restored the former encoding | It does so only in a block, and if the setting still has the alias `UNICODE` that the import assigned |
| `BEGIN READ WRITE` stayed read-only | The mode was ignored | The preceding transaction ends with a read-write default |
| A syntax error for a `COPY ... WITH (...)` that is not UTF-8 | `ENCODING` followed the list | It is inserted in the list |

**Test.** `imports::match_psql` has these three.

**Open.** `tests/known_issues/` has the other cases, for which no fix was tried:

- A function's DDL fails on the pending key checks of a preceding `INSERT`. Checking them earlier would refuse circular rows.
- A function keeps a dropped domain constraint, probably because PL/pgSQL caches it for the real transaction.
- Refusals of role names and result columns that are not UTF-8, of a trailing byte 0x5c in an escape string, and of a statement named `s1`.
- `SET TRANSACTION READ WRITE` under a read-only default, and a statement in a block that is not UTF-8 and assigns `UNICODE`.
