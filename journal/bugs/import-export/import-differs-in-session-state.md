# Imports differed from `psql` in session state

**Found by** a model tester of the [earlier fixes](import-differs-from-psql.md).

| Symptom | Cause | Fix |
|---|---|---|
| `pg_client_encoding()` returned `UTF8` in a LATIN1 script | The import switches the connection's encoding | A call restores the script's encoding for the rest of its statement |
| A handled `object_in_use` refused the import | Each such error counted as a pending check | The message must name pending trigger events |
| `SET transaction_read_only = off` and `BEGIN READ ONLY, READ WRITE` were refused | Only a lone `READ WRITE` was recognized | The setting and the last mode apply |
| A `COPY` that is not UTF-8 was refused if it had `ENCODING` | The import added a second one | It adds none then |
| Any session skipped DDL after the comment of the import's syntax check | The library matched only the text | Only an import's session does |

**Test.** `imports::match_psql_in_session_state` in `tests/system/postgres`.

**Not a bug.** A role `Jürgen` that was created in a UTF-8 database is `JÃ¼rgen` in a LATIN1 database, because PostgreSQL does not convert shared
catalogs. That database's export therefore has this name, for its owner as for those of its tables. An import into a LATIN1 database restores the same bytes.
