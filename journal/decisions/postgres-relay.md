# The PostgreSQL relay polls for busy sessions and confirms fewer responses

Issue 63 asked for pgbench writes at 50% of a durable local server, with 1 and with 16 clients. They were at 27% to 29%. About 40% of a query node's CPU time went to waking threads.

## Decisions

**A response that reveals no data needs no ownership check.** The responses to `BEGIN`, `START TRANSACTION`, `SAVEPOINT`, `RELEASE` and `ROLLBACK` are sent at once. For `COMMIT` and autocommit writes, the check starts only when the response arrives without an append having confirmed the ownership since the request. A read-only `COMMIT` and a `DELETE` of no rows are still checked. See `confirmation_policy.rs`.

**Busy sessions and their commits move to polling threads.** A session with 1,000 wake-ups a second, or a commit task with 500, moves to a single-threaded runtime that spins for 2 ms after each request. There is one such thread for every four cores, and at most eight. The log leader and the confirming follower also spin for requests from those threads. A thread that gets less than 75% of a core stops spinning for 200 ms, so an overloaded machine behaves as before. A threshold of 2,000 never triggered on a host with 30% steal time.

Polling trades CPU time for latency: transactions per core-second fell by 11% to 34%. The spinning is charged to no tenant.

## Each change's gain

pgbench simple-update, scale 4, one query node, PostgreSQL 15, an otherwise idle 32-core VM, release build without LTO. Transactions per second in three alternating runs. Each row includes the rows above it.

| Change | 1 client | 16 clients |
|---|---|---|
| None | 274, 246, 226 | 1,987, 2,480, 2,154 |
| Backend socket registered for reads only | 255, 268, 237 | 1,959, 2,484, 2,247 |
| Fewer ownership checks | 270, 293, 241 | 1,959, 2,528, 2,311 |
| Polling on the query node | 309, 359, 292 | 2,871, 3,371, 3,206 |
| Polling on the log nodes | 395, 429, 380 | 3,088, 3,714, 3,539 |
| Local server | 974, 924, 875 | 11,134, 11,251, 10,351 |

The socket change has no measurable gain, but a session needs it to change runtimes. Fewer checks cut the query node's context switches from 34 to 29 per transaction. Three tasks per polling thread instead of six gained nothing. [The table of earlier figures](../measurements/earlier-figures.md#pgbench) has the complete workloads.

## What remains

The target is met for TPC-B with one client, and missed for the other three write workloads. With 16 clients:

- PostgreSQL holds `WALWriteLock` during each flush, so one append is in flight and a commit waits for about two: 2.1 ms against 0.54 ms locally. Pipelining the appends was not tried.
- A statement takes 0.28 to 0.44 ms against 0.1 ms, because all sessions of a group commit continue at once and queue for the relay.

Not measured: polling on machines with four cores or fewer, TLS sessions, and the effect on `bench branch-jobs`. Sessions that start with direct TLS keep their socket on the shared runtime, and forwarded sessions aren't polled.
