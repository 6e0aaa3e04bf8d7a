# Running SQL on the thread that read the request

## Problem

A query node costs 9.2 ms per branch job, and its budget is 4.5. A request moves between a thread for connections and a
[thread for SQL](sql-threads.md). The design was to run it to completion on one thread, and to rebuild the node from a minimal one.
**The threading was built and lost. The rebuild was not done, and the budget is still missed.**

## Method

Clusters of one log, storage and query node ran side by side for 9 s, with 100 tenants and 260 MB, in a build without LTO. Builds occupied the other
cores, so a job cost 13 to 15 ms, and only ratios mean anything. Each comparison is one run. Two copies of one binary differed by 0.8%.

## The event loops (commit 24cdfc81)

Each worker drives a single-threaded Tokio runtime, which owns a share of the connections. It polls their SQL tasks between calls of `block_on`.
When a poll overruns, the thread that replaces it calls `block_on` and so takes over the sockets. A task that uses up its slice moves to the shared pools.
The takeover was not tested.

| Workers; offered jobs/s | Query CPU per job, shared pool and event loops | Context switches per job | Note |
|---|---|---|---|
| 4; 250 | 13.6 and 16.9 ms | 39 and 50 | First row p99 11.6 and 16.2 ms. Only the event loops ran under `perf`, which adds to their cost |
| 3; 250 | 13.8 and 15.6 ms | 37 and 46 | Both were overloaded, and completed 111 and 127 jobs/s |
| 4; 220 | 12.3 and 14.1 ms | 34 and 54 | Both were overloaded, and completed 164 and 161 jobs/s |
| 3; 220 | 10.7 and 11.9 ms | 33 and 42 | Both were overloaded, and completed 134 and 171 jobs/s |
| 1; 70 | 14.7 and 21.6 ms | 42 and 99 | Both were overloaded, and completed 59 and 34 jobs/s |

The likely cause is that no request runs to completion: each waits for a lookup or an append, and many for pages. The responses arrive on connections
that all loops share. Each wakes one particular loop, whereas the shared pool gives the task to a thread that is already awake. In the first row, the
threads outside the loops, which mainly serve RPCs, took 18% of the node's CPU, two thirds of it in the kernel.

A further attempt needs RPC connections for each loop, and must pack clients' connections onto few loops. Neither was built.

## Where the time goes

Inclusive shares with the shared pool, which overlap. No function of the product exceeds 1.7% by itself.

| Work | Share |
|---|---|
| Compiling SQL; of that, parsing schemas | 13%; 6.3% |
| Socket writes, with the wake-up of the receiver on the same machine | 9% |
| Storage reads, without their sockets | 6.3% |
| `futex` | 5.7% |
| Copying memory; of that, pages into SQLite | 4.3%; 1.0% |
| Resolving a page's position; finding it in the cache | 1.6% each |
| Opening and closing SQLite connections | 2.2% |
| Parsing JSON | 1.6% |

## Other experiments

| Change | Query CPU per job |
|---|---|
| The whole node pinned to one core, which it saturated | 15.2 to 12.1 ms. Even without any traffic between cores, the cost does not halve |
| The code copied into anonymous huge pages | 14.9 to 14.4 ms. Not kept: each process would have its own copy of 50 MB |

Three more changes were timed together: 10.23 to 9.88 ms. The log node's CPU fell by as much in that run, so only their shares of the profile are evidence.

| Change | Share of the profile | Decision |
|---|---|---|
| After a compilation, only a connection's newest statements are checked for those of a virtual table | 1.19% to 0.09% | Kept |
| The thread cache holds addresses in arrays, not in the free blocks (commit 747224af) | Allocation 1.17% to 0.55%, but copying 3.08% to 3.69% | Not kept: the cache miss only moves |
| `MADV_COLLAPSE` maps the binary's own code with huge pages, which processes share (commit 03eb38fb) | Not visible | Not kept: no gain was shown, and all 64 MiB count as resident |
