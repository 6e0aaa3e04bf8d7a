# Measuring PostgreSQL beside its peers, and where its time goes

The figures are in [the table of earlier figures](earlier-figures.md#postgresql). Nothing was tuned after them.

## Checking answers without positions

The SQLite job orders parent commits by `Pagefork-Lsn`. PostgreSQL's protocol has no such value, and the peers must run the same requests.

| Option | Verdict |
|---|---|
| `SELECT pagefork_lsn()` after each commit | Reasoned only. It is an upper bound, costs a round trip, and exists on no peer |
| One request at a time per parent | Reasoned only. No commit would race a fork |
| Each request is an interval on a clock in the load generator | Chosen. An exact LSN is an interval of length zero, so one model serves both engines |

The fault test needs exact positions, so there a reader takes a table lock before `pagefork_lsn()`. The lock also keeps the checker's real-time rule
unchanged: PostgreSQL flushes a commit before it shows it, so without the lock a fork could show a commit that a later read of the parent misses. The
first version appended in a procedure written in SQL, and 16 appends in 40 s deadlocked: PostgreSQL 15 analyzes the whole body first, which takes the
`INSERT`'s weaker lock before the `LOCK TABLE`. In PL/pgSQL, two runs of 90 s with 24 and 25 faults had no violation.

## Reaching Neon

The benchmark calls Neon's REST API. The open-source build has no server for that API, so a stand-in outside this repository creates the timeline at the
safekeepers' quorum LSN, starts `compute_ctl`, and answers once PostgreSQL is ready. It leaves out the storage controller, the proxy and a clean stop,
which favors Neon. It has no pool of started computes, and idle parents keep their computes; both count against Neon, which used 4 cores at 3 jobs/s.

## Measurement errors

- Running the template peer at the same time as the others, to give all the same noise, probably disturbed them through the disk: their p99 commit was 237 and
  283 ms, against 37 to 52 ms in the two rounds without it. That round is the first of the three reported.
- A scan of `/proc` misses a backend that is reaped during it. One local run showed 0.09 cores for 15,000 reads a second. `sql` now samples twice.
- I expected the process tree to miss the CPU time of killed sandboxes. One run under `perf` showed 1.84 cores of `postgres` where the tree had 2.38, so
  the tree is not the lower of the two. On the idle machine, all cores together exceeded Pagefork and the generator by 4% to 8%.

## The branch job: 220 ms of CPU

At 80 jobs/s on the idle machine a job costs 121 ms in the instances, 65 in the query nodes, 17 in the log and 16 in storage. 150 jobs/s would need 33 cores.

| Part | Profile, on the busy machine |
|---|---|
| Instances | 65% kernel: page faults 20%, reads through FUSE 16%, `openat` 8%, `clone` 5%. The dynamic loader is 7%, and PostgreSQL's own code 20% |
| FUSE | About 760 requests a job: 360 reads, 190 lookups, 90 writes, 47 syncs, 40 `getattr`, 19 `readdir`. A fork has its own inodes, so the kernel shares no cached page with its parent |
| FUSE threads | 66% kernel. Half of their time is wake-ups, context switches and lock contention, and no function of ours exceeds 3% |
| Storage | 113 reads a job reach a storage node |

Saturation at 92 jobs/s left 12 cores idle, with 64 jobs active; I did not find what they waited for. The template peer spends about as much CPU per job, and is
limited by its copies. Reaching the target needs fewer requests for each fork, not faster ones: catalog pages that siblings share in the kernel's cache, or a start that
does not execute and initialize a new server. Neither was tried.

## pgbench: the replicated append

CPU microseconds for one `simple-update` transaction, on the busy machine:

| Process | 1 client | 16 clients |
|---|---|---|
| Log leader, and each follower | 2,280, 970 | 350, 150 |
| Query node, without its FUSE threads | 1,370 | 600 |
| PostgreSQL | 610 | 630 |
| Each storage node | 240 | 40 |

PostgreSQL is a tenth to a third of it. No function stands out elsewhere: a quarter to two fifths of each log and query process is wake-ups and context switches. A transaction passes the
proxy twice for each statement, asks a log quorum once for ownership, and commits through FUSE and the log. Neon's compute writes to its safekeepers directly,
and its figures have no proxy.

I expected the ownership check to matter for writes. With the read lease they did not improve (331 and 3,262 a second, against 387 and 2,835), while single-statement
reads became 2.2 and 3.5 times faster. The rest of the reads' gap, 42% of the local rate with 16 clients, is presumably the proxy.

This profile and these figures precede `1e84834`, which confirms ownership for every statement instead of every transaction. On the idle machine that took `tpcb-like`
from 322 and 2,202 transactions a second to 201 and 1,340, and `simple-update` from 387 and 2,835 to 271 and 1,995.

## Open

- PostgreSQL tenants slow quiet tenants far more than SQLite tenants do: 17 ms against 4.4 beside runaway queries, in runs of different sizes. The instances' cgroup weighs as much as one thread for each
  core, and may burst to ten times its quota, so backends can delay the query node's threads. Two consecutive runs at `3a634ce` confirm the weight:
  with `cpu.shares` at 64, the quiet p99 page read fell from 16.9 to 2.5 ms beside runaway queries, and from 65 to 7.0 ms in `all`. There the storm and the load
  fell from all of their quotas to 85% and 80%. Whether busy SQLite tenants or other programs then starve the instances was not measured.
- `churn` exceeded its target with PostgreSQL tenants. The run had no control without them, and the busy machine slows compaction.
- The standard data set, which starts 3,100 instances, had not loaded after 330 s and 4,200 CPU-seconds.
