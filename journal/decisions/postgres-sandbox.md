# Confining stock PostgreSQL

## Problem

Tenants run arbitrary SQL on a server that was not written for hostile roles, thousands to a machine. Three rules must hold that no
setting enforces: no access to the host, no write with a read token, and no lost commit with `synchronous_commit=off`.

## The sandbox

| Option | Verdict |
|---|---|
| A user ID for each instance, and nothing else | The host's network and world-readable files stay reachable |
| `bwrap` for each instance | About 13 ms for each start in an earlier measurement, resident helper processes, and one more package |
| Fork from the query node | Reasoned only: it copies the page tables of gigabytes, and little is safe in the child of a threaded process |
| A single-threaded spawner that builds the root once (**chosen**) | No resident helper for each instance. As process 1 of an enclosing PID namespace, it takes every instance with it when the node dies |

The minimal root had one bug, which only the regression suite found: Debian's time zone database links to `/etc/localtime`, and without
that file `pg_timezone_names` fails. The suite also crashed the server three times. That was not Pagefork: the suite was that of 15.20 and
the server 15.18, so the test now downloads the installed version's.

On version 15, `CREATEROLE` can grant itself `pg_execute_server_program`. Marking the three file and program roles as superusers in the
catalog makes them ungrantable.

The development machine has cgroup v1, so v2 was run once in an emulated Linux 6.1, with the node alone in its cgroup. That found that the
mount's helper process made the cgroup look shared, which disabled every limit. With that fixed, a busy loop under a quota of 100 ms a
second used 1.1 s of CPU in 10 s. An unprivileged node, with `fusermount3` and a user namespace, was also run once. Neither is in the tests.

## Limits without cgroups

On cgroup v2, a node that shares its cgroup or is unprivileged cannot create one, and its instances had no CPU limit. A cgroup from `up`
would help only where `up` itself has a delegated one, so the node pauses processes with SIGSTOP instead. The quota alone was not enough:
its default is 16 cores. So a tenant is also held to half of the machine.

One run each on 4 cores of a busy machine, with 40 looping sessions in one tenant and a 4.7 ms query in another:

| Limit | Cores of all instances | The other tenant's mean latency |
|---|---|---|
| cgroups | 3.2 | 5.0 ms |
| Pauses | 2.0 | 34 ms |

Between pauses all 40 processes compete, so such sessions now also get nice 10. One run with that, on a busier machine, had 1.2
cores, and 15 ms against 11 ms without the looping sessions.

## The weight of all instances

Their cgroup first had the weight of one thread per core. Busy instances then delayed the node's own threads: quiet tenants' p99 page read
was 17 ms beside runaway queries and 65 ms beside every kind of noise. At 64 shares (**chosen**) it was 2.5 and 7.0 ms, in one run. The
price is that any other load that saturates the cores slows every instance. With 4 sessions and 4 busy processes on 4 cores of a busy machine, one run each, the same query took 23 ms
at 4,096 shares, 49 ms at 1,024 and 165 ms at 64.

## Read tokens and asynchronous commits

| Option | Why it fails |
|---|---|
| A role with only `pg_read_all_data` | It writes through `SECURITY DEFINER` functions, which `PUBLIC` can execute by default, and creates large objects |
| `default_transaction_read_only` | The session can change it |
| Filter statements in the proxy | A `DO` block or `set_config` computes the setting's name |
| A private instance on a snapshot for each read connection | A pooled connection would never see another commit |
| The proxy flushes WAL after each commit | It cannot see `synchronous_commit`, so every commit would pay for a second session's round trip |
| A preloaded library with a commit callback and two hooks (**chosen**) | |

These were reasoned about, not built. The library is 100 lines of C and declares its own prototypes, so the build needs no PostgreSQL
headers. The price is a fixed list of major versions: a new one needs its prototypes compared and a line in `build.rs`.

`client_connection_check_interval` looked sufficient to stop the statement of a revoked token. A session can turn it off, so the proxy
terminates a backend that outlives its connection.

## One port, and forwarding

A PostgreSQL client's first byte is 0, which starts neither HTTP nor TLS. Sharing the HTTP port needs no second address, certificate,
firewall rule or connection limit, and a branch's URL follows from the request's `Host`. It costs an HTTP connection one `peek`.

Sessions are forwarded in RPC messages instead of a connection of their own. That needs no TLS handshake for each session and inherits the
detection of a silent peer. It costs two calls for each statement. Most sessions are not forwarded, because the first connection picks the owner.

A cancel key keeps the backend's real process ID, because clients compare it with the sender of a notification. The remaining 32 bits are
too few to name the owner as well, so a node asks the others, at a bounded rate.
