# The transaction pooler

An instance had 97 sessions, and a real schema took 16 MB in each. Applications that come from Neon expect a pooled URL for 10,000 clients.

| Option | Result |
|---|---|
| PgBouncer in each sandbox | Not built. The node ties each commit to a token by the backend's process ID, which an external pooler hides. It also passes one client's `SET` to the next |
| pgcat or PgDog as a library | Not built. Both are programs with their own listeners, logins and configuration |
| A pool on each query node, of ordinary forwarded sessions | Not built. The pools of several nodes would together take every session |
| **A pool on the owner, behind the relay** | Chosen. The relay's checks of the token and of the ownership apply unchanged |

## Session state

| Option | Result |
|---|---|
| Ignore it | `SET app.org` of one client would select the rows of another |
| Discard it | A client would lose `SET ROLE` without an error |
| Pin every client that has any | Rails and JDBC run `SET` after each login, so 64 of their clients would fill the pool |
| **Copy the settings, and pin for the rest** | Chosen |

The proxy cannot see a `set_config` inside a function, and `pg_settings` omits custom settings. So the library reports the result of `SerializeGUCState` before each
`ReadyForQuery`. After a utility statement or a lock function, the pooler also asks the backend whether it has session objects.

Backends keep no prepared statement across clients. Sharing them by their text would save the parsing, but a function can replace a statement with `DEALLOCATE` and `PREPARE`, and
the next client would run it. The cost is one local round trip for each statement after a change of the backend. That round trip also compares the result columns: without it, a driver would
decode a `real` column as the `integer` that it had cached.

## Testing

`pool_protocol.rs` sends 1,500 random batches of messages to a direct and a pooled session, and compares the responses. Its first version hung in the direct session:
on PostgreSQL 18, a `Query` that follows an `Execute` without a `Sync` can leave the server in `unexpected state STARTED`. The generator avoids that sequence.

## Figures

`pgbench -S -M prepared` at scale 5, in three alternating runs of 5 s. The node was optimized, and its 32 cores had a load average of 60.

| Clients | Direct, transactions a second | Pooled |
|---|---|---|
| 8 | 10,175, 10,855, 11,738 | 6,966, 8,761, 8,814 |
| 1,000 | Above the limit | 11,446, 8,900, 6,106 |
| 1, which connects for each transaction, without `-M` | 111, 103, 109 | 340, 318, 329 |
