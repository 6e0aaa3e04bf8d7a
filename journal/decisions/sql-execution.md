# Where SQLite runs

## Problem

SQLite's VFS calls block, and ours must wait for the network: a lookup, a lock, a page, a commit. The
branch job sends about 28 SQL requests and has 5 ms of CPU for the whole cluster, so a cost of 50 µs per
request is a quarter of the budget. Thousands of sessions may wait for one branch's lock, and a query
may never end.

All figures are from a shared 32-core VM at a load average of 70 to 95, with four runtime workers and
the in-memory store of `crates/query/sqlite/tests/engine` in the same process, over loopback. They are ranges
over three runs unless stated, from a throwaway driver. The load inflates every thread wake-up, so the
thread figures are pessimistic. CPU is that of the whole process, the store included.

## Threads or coroutines

The thread variant runs the same session under `spawn_blocking` and `Handle::block_on`. Inside a
transaction that is exactly one hand-off per statement, the least that any thread pool pays. In
autocommit its lookup also wakes the thread, which a better pool would avoid.

| Point read, µs of CPU | Coroutine | Blocking thread |
|---|---|---|
| In a transaction, 1 client | 1.8 to 1.9 | 84 to 114 |
| In a transaction, 32 clients | not measured | 55 to 137 |
| Autocommit on a new session, 1 client | 34 to 40 | 354 to 850 |
| Autocommit on a new session, 32 clients | 23 to 28 | 104 to 125 |

Coroutines won by at least 50 µs a request, or 1.4 ms a job. A waiting statement also costs a few stack
pages instead of a thread, and one queued for its first lock has no stack or connection at all.

The same read costs 0.55 µs through rusqlite on a local file. The remaining 1.3 µs has no peak in a
profile: copies of nested futures, clock reads, the statement cache, and the driver's own row
allocations. It misses the target of 1.2 times at the API, and is small beside an HTTP request.

## Soundness

The first plan was `session.run(|connection| ...)` with a blocking-style closure. On a coroutine that
cannot be a safe API: the closure could hold a thread-local reference or a lock guard while Tokio moves
the task to another thread. Pinning coroutines to their own threads would bring the hand-off back.

Instead the API is `async`, and only `sqlite3_open`, `sqlite3_prepare` and `sqlite3_step` run on the
coroutine. The only Rust on that stack is this crate's callbacks. They pass each future out to be polled
on the task's stack. `coroutine.rs` lists the invariants. Cancellation never unwinds through C: the call
is resumed, and its waits fail.

## Long statements

Point reads of one client beside 16 endless queries:

| Policy | Reads in 2 s | p50 | p99 |
|---|---|---|---|
| No endless queries (6 runs) | 32,000 to 67,000 | 25 to 59 µs | 0.10 to 0.16 ms |
| Yield every 1 ms, stay on the worker (2 runs) | 720 to 770 | 2.2 to 2.6 ms | 7.2 to 7.7 ms |
| Leave the worker after 1 ms, with `block_in_place` (4 runs) | 8,400 to 33,000 | 24 to 27 µs | 0.35 to 7.8 ms |

Yielding alone makes every wake-up of a short request wait for a slice. So a statement leaves the runtime's
thread after its first slice. `block_in_place` and its first-come, first-served queue were later replaced:
see sql-isolation.md.

## Memory and stack limits

SQLite's heap limit is per process and needs a global mutex. Its allocator is replaced by one that
charges each block to a connection, which also gives the pool exact sizes.

A limit per connection alone did not bound a node. Eight concurrent `group_concat` queries of 350 MB each
took a query node with a budget of 1 GiB to a peak resident size of 3.9 GiB. Connections now reserve from
one counter in steps of 64 KiB, and those above 8 MiB may fill only half of the budget. The same load then
peaked at 1.3 GiB: all eight failed, and every small query beside them succeeded (one run each, dev
profile). The counter omits a transaction's buffers outside SQLite and memory that the allocator keeps
after a free (sql-isolation.md has the later limits per tenant). The alternatives were only reasoned about:

| Option | Why not |
|---|---|
| One limit for all connections | The allocation that fails is as likely to be a small statement's |
| A connection may hold as much as is still free | A dozen suspended cursors halve the free memory down to nothing |
| Wait for memory instead of failing | Large statements that each hold a part would deadlock |

I expected a chain of views to overflow the stack. SQLite 3.55 bounds views, common table expressions and
triggers itself, and the first test of the stack guard passed with the guard removed. A chain of generated
columns is unbounded and does reach it. The guard sits in the allocator, because that is the only callback
that every compilation calls.
