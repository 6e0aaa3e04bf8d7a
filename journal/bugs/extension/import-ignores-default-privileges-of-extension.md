# A PostgreSQL import succeeded with other privileges than `psql` gives

**Found by** a model tester of the clients, which compared it with a local server.

| Symptom | Cause | Fix |
|---|---|---|
| Every role could call an extension's functions, although the default privileges omitted `PUBLIC` | An extension's script runs as the real superuser, with that role's defaults | A `CREATE EXTENSION` or `DO` that adds an extension under such defaults is refused |
| `ALTER TABLE ... OWNER TO` had no effect in a block with an exception handler | The handler hid the error from which the import learns a missing membership | The preloaded library fails the import if a command's `insufficient_privilege` for the session user does not reach the client |

**Tests.** `imports::leave_nothing_after_failure` has both refusals, and `imports::match_psql_in_session_state` similar scripts that still work.

**Cost.** A script that tries a superuser's command and ignores its failure now needs `psql`.
