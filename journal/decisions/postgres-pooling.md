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

## The port from ae7a9c49

| Since then | Result |
|---|---|
| A backend records the origin of each password that it sets | That origin is a part of the pool's key. Otherwise a client of a protected branch could get a backend from before the protection |
| Logins take descriptors and session permits, and are repeated after a crash | `client_backend.rs` opens the backends of both kinds of session |
| A request that the proxy holds can be cancelled | So can one that waits for a backend. It fails once it has one |
| `POST /sql` started a backend for each call | It always uses the pool. A call is one transaction, so it has no session state to lose |

## Memory

A relay's buffers never shrink, and reach 128 KiB in each direction. A pooled client's stop at 4 KiB, so that its charge can be a constant.

An idle client first took 48 KiB of the node. Most of that was copies of two futures, each within the futures that it had been moved into. Boxing them gave 16 KiB (5,000 clients, unoptimized builds,
one run each). Beside a full page cache, that change lowered the node's peak from 1,057 to 853 MiB.

With 5,000 clients of another query node that each sent 100 kB, up to 3,610 waited 120 s for a backend and failed.

| Guess | Result |
|---|---|
| The probes of queued clients, 25,000 a second, saturate the link between the nodes | Wrong. With a tenth as many, one run passed and the next failed. The longer interval stays, and its gain was not measured |
| A lost wake-up in the ownership check | Wrong. On a pinned branch the backends stayed idle too |
| **Logins and statements stopped at the same 7/8 of the tenant's memory** | The cause. No statement could be stored, so each client kept its backend. Logins now leave an eighth, named statements 1/32, and unnamed ones nothing |

Named statements can still fill their part, with the same effect.

## Testing

`pool_protocol.rs` sends 1,500 random batches of messages to a direct and a pooled session, and compares the responses. Its first version hung in the direct session:
on PostgreSQL 18, a `Query` that follows an `Execute` without a `Sync` can leave the server in `unexpected state STARTED`. The generator avoids that sequence.

The pool's tests passed on 15, 16, 17 and 18. The 16 of conda-forge lacks LZ4, so 16.16 was built from source. A model tester compared pooled and direct sessions 1,500 times, with 36 kinds of
session state, and found no difference.

## Figures

Release builds without LTO ran PostgreSQL 18 on 8 cores, which also ran the clients, with the default budget of 1 GiB. Other work used the machine's other cores.

`pgbench -S` at scale 5, in three alternating runs of 3 s, before the boxing. The machine lost 3 s to stolen time during all of them.

| Clients | Direct, transactions a second | Pooled |
|---|---|---|
| 8, with `-M extended` | 22,296, 23,527, 19,144 | 21,647, 20,000, 18,955 |
| 1,000, with `-M extended` | Above the limit | 16,093, 15,814, 15,128 |
| 1, which connects for each transaction | 176, 175, 164 | 506, 474, 443 |

One Node.js process ran the following, and checked every result. The machine lost 6 s to stolen time in 3 minutes.

| Load | Result | Peak resident memory of the owner |
|---|---|---|
| 500 concurrent `neon()` inserts with a token, three times through each of two nodes | All succeeded, in 0.4 to 0.8 s for each 500 | 195 MiB |
| The same with a role's password | All succeeded, in 0.8 to 1.2 s | 210 MiB |
| 5,000 `pg` clients of the owner | They connected in 1.2 s. One prepared insert each, with the client's own `SET`, took 0.8 s | 265 MiB |
| Then 100 kB from and to each | 3.5 s | 413 MiB |
| Both, beside a page cache that SQLite had filled | 1.6 s, 1.2 s and 4.9 s | 853 MiB |
| 5,000 clients of another node | They connected in 2.1 s, and inserted in 1.2 and 1.7 s | 277 MiB |

After the fix of the stall, the 5,000 clients of another node also exchanged their 100 kB, in 9.6 and 12.9 s and with a peak of 588 MiB. Those two runs used an unoptimized build on shared cores.
