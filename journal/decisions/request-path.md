# The request path of the branch job

## Problem

At 1f8eafa a job cost about 23 ms of CPU, and a 32-core machine completed at most about 900 jobs/s with a quarter of its cores idle.
[The earlier profile](../measurements/branch-job-cost.md) was flat, and its local changes had gained nothing in total.

## Method

Three kinds of measurement appear below, because the usual machine was busy with builds.

- **Quiet:** one 14 s run for each variant on an idle 32-vCPU VM, at 1,400 jobs/s with 200 tenants and 2 GB, without link-time
  optimization. The storage nodes had `--no-isolation`, to leave out the second ceiling. Differences under 5% are within the noise.
- **Side by side:** two clusters at once on one 8-vCPU VM, at 110 jobs/s each. They repeat to about 1%, but batch very little.
- **Counts,** which load does not change.

Running two variants one after the other on a shared VM was useless: the same binary cost 10 and 14 ms per job within minutes.
The load generator's own CPU per job moved by the same factor, so it shows when the host is the cause.

## The two ceilings

The symptom was a p99 page read of 500 ms for the busiest tenant, while a probe of other tenants took 12 to 20 ms.

1. **The runtime gate.** Each runtime thread had a fair semaphore with one permit, and a SQL task needed it for each poll once the
   thread had been busy for 0.5 ms. The permit passed to a task that was not running: it was woken, queued behind others, perhaps stolen by
   another thread, and polled through its whole HTTP connection. While any task waited, every new one queued too. A gate therefore served
   one poll per scheduling delay, whatever the idle cores, and fairness gave the whole wait to the busiest tenant. The latency of a page read
   included that wait, which is why it looked like storage.
2. **The storage node's disk queue,** which two slow reads cut from 64 to 8 for 20 s. See [storage reads](../measurements/storage-read-cost.md).

Our first guess was the second cause alone. Turning off the storage nodes' isolation changed nothing, which pointed at the query node.

The gate is replaced by a run queue (`async-task`). A waker puts the task into a fair queue, and one Tokio task per thread polls that queue.
Nothing is held for a task that is not running, and a task that resumes after a lookup or a page read no longer polls its HTTP connection.

## Shards lost

The design called for single-threaded shards. The prototype is commit d671a9a: each shard had its own runtime, HTTP connections and
run queue, and optionally its own connections to the other nodes. Requests were not routed by tenant, and SQLite connections stayed shared.

| Quiet | Query, log, storage ms per job | Jobs per core-second | First row p99 |
|---|---|---|---|
| Tokio's shared runtime | 8.8, 1.8, 2.6 | 75.9 | 22 ms |
| Shards with their own connections and lookups | 9.0, 1.9, 2.9 | 72.2 | 34 ms |
| Shared runtime, paced writes | 8.6, 1.7, 2.4 | 78.7 | 19 ms |
| Shards with shared connections, paced writes | 8.8, 1.6, 2.4 | 78.6 | 38 ms (the host also stole more) |

With three threads per node, side by side, shards cost 9.6 ms against 9.8. We expected locality to win. But a request is suspended for
a millisecond or more, and the other requests of that time replace its part of a 1 MiB cache on any core. Shards kept the cost, made
smaller batches, and could not balance their load.

## What was kept

| Change | Gain by itself |
|---|---|
| One log partition for three log nodes, in a local cluster | Log CPU 8.4 to 4.9 ms per job, in one saturated run each on 8 cores |
| Head lookups of a partition share one request and one confirmation | With the row above, the log's messages fell from 92 to 18 per job. Its CPU gain alone was within the noise on 8 cores |
| A busy group waits up to 2 ms for its next entry | Quiet: log CPU 2.08 to 1.78 ms; commit p50 5.5 to 6.8 ms, p99 unchanged |
| A connection with four outstanding requests writes once per millisecond | Quiet: 75.9 to 78.7 jobs per core-second, which is near the noise; no latency cost at that load |
| The page cache remembers evicted keys, and ignores a second read just after an insertion | Storage reads per job 23.7 to 21.9. Each half alone gave 23.2 and 23.4 |
| An arena for each SQLite connection | Side by side: query CPU -3.4%. Parsing and closing fell from 16% to between 7% and 12% of the profile |
| No lookaside and no preallocated pages | No CPU gain. By SQLite's defaults, they take about 130 kB per connection |
| Each thread reuses the blocks that it freed last | Side by side: query CPU -3.1% and -3.7%. Quiet: 74.7 to 78.7 jobs per core-second. Lists of 8 and 128 blocks tied |
| Migrations stay on the runtime; the pager's cache survives a commit | Not timed by themselves. With migrations on threads of low priority, their p99 had reached 9 s on a saturated node |

A task first kept the queue that it chose at its start. It now chooses at each wake-up, because a batch of lookups wakes many tasks that
all found the first queues empty. Side by side on a busy machine the two tied, so this rests on reasoning alone.

The arena is limited to 2 MiB, because a review showed that one large statement would otherwise leave its peak charged to the connection.
It had been tried before and judged to gain nothing, on a machine whose noise was larger than its gain.

A batch of lookups replaces the design's pushed head changes. It costs the leader one catalog lookup per read, about 8 µs in a profile, but needs no
cache of heads to invalidate, and sends a node nothing about tenants that it does not serve. The next batch leaves when the previous one
returns, so no timer is involved and an idle node adds no delay. A busy tenant's reads therefore still cost its leader something.

Pacing by a fixed interval would slow a few clients that each wait for their previous commit: eight of them would get 8 commits per
interval. The group instead waits for as many commands as it last saw at once. Such clients supply that number immediately, while
independent arrivals raise it until the interval ends the wait.

## The standard data set

We tuned on 2 GB because it loads in 12 s, and that misled us. At full length on 8 GB, storage cost 3.6 ms per job on the idle VM instead of 2.4.
On a shared VM it cost 5 ms. There, 1,000 jobs/s with four storage threads gave 55.2 jobs per core-second and a first-row p99 of 41 ms, and
1,200 with two gave 59.5 and 64 ms, with 0.3% of the jobs refused and disk use rising by 11%. The one
disk served about 28,000 reads a second at 1,000 jobs/s. The p99 of a fork was then 32 ms, probably because the log's syncs share that disk.
On that VM, in one 20 s run each at 800 jobs/s, 1f8eafa completed 689 jobs/s with a first-row p99 of 172 ms at 36.3 per core-second, and b5ee99a
798 with 30 ms at 52.7. Storage threads were sized on the small data set, and two per node may be too few for the standard one.

## What it cost

In one run each on the shared VM, `bench fork` fell from 81,000 to 39,000 forks a second over 100 tenants, and its p99 rose from 4.3 to 6.9 ms.
On one parent, which always had one partition, it fell only from 60,000 to 54,000, so the single partition is the likely cause of the lower rate.
`bench sql` lost 9% of its load rate and 14% of its scan rate, which may be noise. Neither was investigated.

## What is left

One log thread and seven query threads per node, instead of two and nine, gave 86.7 jobs per core-second, but a first-row p99 of 34 ms.
Spare threads cost about a tenth in wake-ups, and Tokio cannot change their number at run time.

| Share of a query node | Work |
|---|---|
| 18% | The kernel: 33 HTTP responses, requests to other nodes, and wake-ups |
| 15% to 19% | Compiling statements, parsing schemas and closing connections. A migration forces three parses and recompiles every statement |
| 19% | Running statements, with the VFS |
| 45% | HTTP, JSON, sessions, quotas, the client and Tokio, with no function above 2% |

Allocations fell only from 4,200 to 2,600 per job on a query node. The work continues in [SQL threads](sql-threads.md), [the log](../measurements/log-cost.md) and
[storage reads](../measurements/storage-read-cost.md).
