# Statements and leaked sessions locked clients out of a branch

Found by model testers of access control and of applications.

| Trigger | Effect |
|---|---|
| `ALTER ROLE postgres NOLOGIN` or `DROP ROLE pagefork_reader` on version 15 | No such token could log in |
| A `search_path` of 600 schemas on version 18 | Every login failed |
| A role named `pagefork_app` | Its right password got `28P01` |
| An application held 97 sessions | No token could log in to end them |

## Cause

Before version 16, `CREATEROLE` applies to every ordinary role. The proxy read the server's login messages with the limit of a client's packet, and refused a whole prefix of names. Only the superuser had reserved sessions.

## Fix

The library compares both roles before and after each statement on roles, and refuses the loss of a name, `LOGIN`, unlimited connections, `CREATEROLE` or `pg_read_all_data`.
The proxy reads login messages of up to 1 MiB, and refuses only its own four role names. It admits two further sessions of the tenant token or the admin token.

## Test

The three tests of `lockouts` in `tests/system/postgres`.

## Cost and limits

`max_connections` is 102. An application that leaks sessions of the tenant token also takes the reserved ones; `token rotate` ends them. A branch that is already locked out still needs a reset.
