# The PostgreSQL relay polls for busy sessions and confirms fewer responses

Issue 63 asked for pgbench writes at 50% of a durable local server, with 1 and with 16 clients. They were at 27% to 29%. About 40% of a query node's CPU time went to waking threads.

## Decisions

**A response that reveals no data needs no ownership check.** The responses to `BEGIN`, `START TRANSACTION`, `SAVEPOINT`, `RELEASE` and `ROLLBACK` are sent at once. For `COMMIT` and autocommit writes, the check starts only when the response arrives without an append having confirmed the ownership since the request. A read-only `COMMIT` and a `DELETE` of no rows are still checked. See `confirmation_policy.rs`.

**Busy sessions and their commits move to polling threads.** A session with 1,000 wake-ups a second, or a commit task with 500, moves to a single-threaded runtime that spins for 2 ms after each request. There is one such thread for every four cores, and at most eight. The log leader and the confirming follower also spin for requests from those threads. A thread that gets less than 75% of a core stops spinning for 200 ms, so an overloaded machine behaves as before. A threshold of 2,000 never triggered on a host with 30% steal time.

Polling trades CPU time for latency: transactions per core-second fell by 11% to 34%.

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

## Charging the polling

A polling thread's CPU time is now divided equally among its tasks every 250 ms, and charged to their tenants' quotas. A tenant in debt leaves the thread for 30 s, because
spinning would otherwise take the quota from its statements. Removing the polling was the other option, and would have lost the gains above.

**The log nodes' spinning is still charged to no tenant.** It is at most one thread on the leader and one on a follower, shared by all query nodes. A query node could only estimate
a tenant's part, and the same counter is the tenant's billed usage.

## A second attempt at the write target

**It failed: writes remain at 42% and 47% of a local server with one client, and at 29% and 31% with 16.** The runs used scale 10, 2 s each, PostgreSQL 15, a release build without LTO
and temporary switches, on an idle 32-core VM with 1.4 s of stolen time in all. Cells are transactions per second in three alternating runs. Each row from the third on adds to the second.

| Variant | `simple-update`, 1 | `tpcb-like`, 1 | `simple-update`, 16 | `tpcb-like`, 16 |
|---|---|---|---|---|
| Without [the write queue and its companions](postgres-write-queue.md) | 475, 311, 417 | 355, 309, 350 | 3,313, 3,116, 3,420 | 1,938, 1,820, 1,920 |
| With them (**kept**) | 409, 323, 434 | 326, 330, 357 | 3,262, 2,690, 3,161 | 2,029, 1,782, 1,764 |
| A. The follower that confirms reads gets each entry at once, and the other in batches | 438, 324, 429 | 329, 359, 320 | 2,962, 3,278, 2,995 | 2,095, 2,036, 1,914 |
| B. A WAL page enters the cache uncompressed | 378, 368, 381 | 323, 300, 310 | | |
| C. The backend spins for up to 2 ms in `fdatasync` | 435, 434, 506 | 351, 335, 367 | | |
| D. The commit task has a polling thread of its own | | | 3,542, 3,099, 3,080 | 2,068, 1,731, 1,678 |
| A, B and C | 433, 399, 458 | 353, 355, 359 | 3,071, 3,135, 3,395 | 1,795, 1,788, 2,006 |
| A to D, and three sessions for each thread | | | 2,385, 3,191, 3,326 | 1,674, 1,841, 1,888 |
| Local server | 892, 966, 1,004 | 707, 718, 616 | 10,505, 10,812, 10,928 | 5,823, 5,767, 5,012 |

None of A to D was kept. C may gain 6% with one client, which is within the noise, and spends more CPU time on waiting. In the branch job at 150 jobs/s, A cut the log nodes' CPU from 15.9 to 16.4 ms
a job to 14.3 to 15.1, about 1% of the job. Its p99 commit was 17.2, 12.2 and 14.1 ms, against 12.0 to 17.6 without it. That did not justify a change to the timing of every Raft group just before a release.
A write with `RWF_DSYNC` took as long as a write and `fdatasync`: 0.3 ms. Comparing a command with the literal ends of a pattern before `fnmatch` removes 3% of a backend's samples, and was not timed.

The time of `simple-update`, in ms, from the median runs:

| | Pagefork, 1 client | Local | Pagefork, 16 clients | Local |
|---|---|---|---|---|
| `UPDATE` | 0.32 | 0.20 | 0.59 | 0.22 |
| `COMMIT` | 1.42 | 0.38 | 2.94 | 0.76 |
| The transaction | 2.4 | 1.0 | 5.1 | 1.5 |

- **The commit's software costs more than its disk.** On a tmpfs, on a busier machine, a commit still took 1.1 ms longer than a `BEGIN`. A follower's runtime alone spent about 0.3 ms on each entry,
  spread over Raft's tasks and their wake-ups. No function in user space had over 3% of its samples.
- **With 16 clients a commit waits for two appends,** because PostgreSQL flushes one group at a time. Pipelining needs a commit record that does not name its predecessor's LSN, and a server that releases
  `WALWriteLock` before its WAL is durable. Both touch durability, and neither was built.
- **A relay thread pays for each process that it wakes.** A `send` took 19 µs on this VM, two thirds of it in the wake-up, and the sends were 27% of the query node's samples.
