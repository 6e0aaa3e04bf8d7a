# Bulk work beside quiet requests, and overload

## Problem

Beside a bulk load, a quiet page request had a p99 of 26 to 37 ms, of which about 20 ms lay outside the storage read. At ten
times the capacity, completed work fell to 25%, and log nodes peaked at 106% of their memory budget.

## The trace

`perf record` with stack samples and context switches covered all nodes for 5 s of `bulk-load`, in the dev profile, at a load
average above 100. A burst is the time between two voluntary sleeps of a runtime thread, preemption included.

| Node | Bursts over 5 ms | Their total | Longest |
|---|---|---|---|
| The busiest log node | 72 | 1,272 ms | 138 ms |
| The other log nodes | 36, 42 | 434, 377 ms | 54, 40 ms |
| Storage nodes | 5 to 15 | 37 to 108 ms | 15 ms |
| Each thread of a query node | 2 to 5 | 11 to 28 ms | 8 ms |

Socket writes, copies, socket reads and encryption led the samples of the busiest node's bursts. The catalog's lock and page
faults were not among the first five, and the query nodes' threads were not the cause. On one log node, `munmap` led.

## Changes

Their gains were not measured one by one.

| Cause | Change |
|---|---|
| A connection's task ran until Tokio's budget of 128 socket operations was spent, which is megabytes. A lookup waits for the leader's thread twice and for a follower's once | Yielding after 64 KiB showed no gain in two noisy runs, and slowed the loader of a storage test until its control run no longer overloaded the node. It was reverted |
| The runtime's thread freed a snapshot's buffer, which is the presumed source of `munmap` | A blocking thread frees it |
| The benchmark pinned itself before the launcher counted the cores. Each log node and each 2-core storage node had **one** runtime thread, and each 6-core query node three | The benchmark sets the thread counts. This corrects the measurement, not the product |
| 16 commits with 12 chunks in flight each filled the log's queue. It refused an insert of a tenant within its quota, and refused chunks are sent again | 4 MiB of chunks in flight per tenant and query node |
| Log nodes kept freed memory for 10 s, and set nothing aside for the process | They use the storage node's [mechanism](storage-memory.md) |
| Prefetching took the SQL memory that other scans' pager caches then needed | Admission of long scans |

## Admission of scans

Only the last option was built.

| Option | Why, or why not |
|---|---|
| Admit statements while memory is free | A statement starts with almost none, so hundreds pass at once |
| A fair semaphore for all scans | Endless statements and idle transactions of one tenant would hold the permits that others wait for |
| Reserve 4 MiB at a scan's 32nd page. When memory is short, queue behind the tenant's own scan | Chosen. Short scans and nodes with free memory never wait |

## Result

One run of `--phases bulk-load,many-tenants,overload --phase-seconds 15 --quiet-tenants 400 --load-megabytes 600`, in the dev
profile, at a load average near 90. The earlier figures come from a full run on an idle machine, so the comparison is rough.

| Figure | Before | After |
|---|---|---|
| Completed work in `overload`, relative to `many-tenants` | 25% | 82% |
| Scans that failed in `overload` | Over 25,000 in 40 s | 1,167 in 15 s, and 560 inserts |
| Peak memory of log nodes, of their budget | 106% | 93% |
| The loader's use of its quota | 77% | 94% |
| Page request p99 in `many-tenants` and `overload` | 28 and 20.2 ms | 19.9 and 25 ms |
| Page request p50 and p99 in `bulk-load`, both on the busy machine | 4.7 and 43 ms | 2.5 and 61 ms |

The run shows no gain in the p99 of `bulk-load`: its storage reads alone had a p99 of 48 ms, on a disk shared with other work.
The 82% is mostly inserts, and scans alone kept 41%. The last errors were still the SQL memory limit, presumably because
80 concurrent inserts per node are not subject to admission.

**Failed attempt.** A second run also queued a heavy tenant's writes behind its own slot while memory was short. It reached 84%,
with 1,108 failed scans and 404 failed inserts, so that code was dropped. It reserved nothing, so a burst of inserts could still
pass at once. In that run, `bulk-load` had a page request p99 of 19.6 ms and a page read p99 of 10.5 ms, the last two phases had
page request p99s of 26 ms, and the loader got 58% of its quota. Two inserts of `many-tenants` failed after waiting 10 s for a
storage node to apply their tenant's records.

## Throughput with network delay

One tenant loaded 23 to 27 MB/s on separate machines, when a commit had 4 chunks in flight instead of 12. In virtual time, with
1 ms in each direction and no limit on bandwidth or CPU, one commit now loads 574 MB/s and 32 commits 862 MB/s
(`crates/testing/simulator/tests/faults/bulk_load.rs`). The windows of commits, log admission and delivery therefore do not explain it.

Two causes remain, and neither was tested by itself. The leader sends each byte five times, which is 1 Gbit/s at 25 MB/s. A storage
node's lowest rate of bulk work, 64 MiB/s, leaves about 22 MB/s if flushes and compaction move each byte three times.
The two runs above point to the second: the loader got 26 and 25 MB/s under quotas of 28 and 43 MB/s, while the storage nodes
reduced their rate 39 and 35 times. Its 94% therefore reflects a low quota, not a gain.

## A race that the new timing exposed

A fault test frees one storage node's disk as it fills another's. The second node's report could arrive first, and the leader
then refused writes although two replicas had space. A write that depends on a report under 800 ms old now waits and checks again.
