# PostgreSQL's page writes need no request, and hot pages are persisted later

## Problem

A bulk load ran at about half of a local server's speed (target: 80%). A backfill on a fork took 4.7 times a stock server's CPU time once its indexes exceeded the 32 MiB of shared buffers (limit: 3.2).

Profiles on a busy machine showed three causes:

| Cause | Evidence |
|---|---|
| A file request costs two context switches | About 13 µs each. PostgreSQL 15 loads a page with two writes, and reads it singly for `ANALYZE` and for each index |
| The node persisted at every 32 MiB of dirty pages | The backfill evicts 220,000 pages. The threads that compress and send them had 37% of the samples of the instance and the node |
| A commit cached only its first 2,048 pages | The server read the others back from storage, one request at a time |

## Options

| Option | Verdict |
|---|---|
| 128 MiB of buffers for every fork | No. It adds about 1.5 MB to each start, and only moves the limit |
| Copying the upper buffer descriptors at their first access | Not built. It also only moves the limit, and each `DROP` reads them all |
| A second cache of evicted pages in the instance's shared memory | Not built. It would remove the backfill's reads, but needs invalidation for truncations and reused inodes, and memory for each instance |
| **A shared queue of writes that the node applies before any request** | Chosen. The order of all writes is unchanged, so no rule of recovery changes |
| **Reading a scan in blocks, validated by shared counters** | Chosen |
| **A limit of 512 MiB while dirty pages are being overwritten** | Chosen. Growth still persists at 32 MiB, because the storage quota counts only what is committed |
| **Caching the overwritten and the scattered pages of a persist** | Chosen. Long runs that were written once are a load's, and stay out |

A queued write has already returned, so it cannot fail. The queue therefore takes no temporary file, and is closed at the storage quota and while writes wait.
A process queues nothing before its 256th write, so a short job allocates none of the queue's 512 KiB.

The process, not the node, changes a file's size version for a queued extension. If the node did, every `lseek` of a load would need a request again. The node in turn reports an outdated
version while an extension is queued, or another process could remember the old size under the new version.

## The load

`pgbench --initialize --scale 20` on PostgreSQL 15, on an idle 32-core VM with 0.1 s of stolen time. It is a release build without LTO, with temporary switches. Seconds in three alternating runs:

| Variant | All | `COPY` | `VACUUM ANALYZE` | Primary keys | CPU of the machine |
|---|---|---|---|---|---|
| None of the four | 5.60, 5.47, 5.35 | 3.30, 3.18, 3.12 | 0.90, 0.93, 0.95 | 1.36, 1.32, 1.23 | 12.2, 11.9, 11.6 |
| Without reading ahead | 4.02, 4.00, 4.22 | 2.06, 2.13, 2.10 | 0.86, 0.80, 0.91 | 1.06, 1.03, 1.16 | 10.2, 9.6, 10.3 |
| Without the queue | 4.39, 4.35, 4.42 | 3.06, 2.80, 2.81 | 0.27, 0.31, 0.29 | 1.02, 1.20, 1.28 | 10.3, 9.6, 10.2 |
| All four | **3.20, 3.30, 3.35** | 1.93, 2.07, 2.00 | 0.28, 0.28, 0.33 | 0.96, 0.92, 0.99 | 8.2, 8.0, 8.2 |
| Local server | 2.18, 2.23, 2.23 | 1.46, 1.43, 1.42 | 0.16, 0.16, 0.17 | 0.54, 0.62, 0.62 | 3.7, 4.0, 4.3 |

**The load rose from 41% to 68% of the local server, and misses 80%.** `COPY` alone is at 71%. Every variant skips the zeros with which version 15 extends a file, which was not timed. Version 18's load was not measured.

In a profile on a busy machine, the threads that answer requests still had 0.8 s of CPU time, for which a backend waits: mostly looking up, decompressing and copying the pages that the later
phases read back. The copies through shared memory and the remaining context switches were a sixth of the backends' samples. How the 0.6 s that `COPY` still loses divide between those copies, the relay and the last WAL commit was not measured.

## The backfill

With the first three changes, one profiled run on 8 cores took 2.3 times the stock server's CPU time, and the query node's part fell from 17.9 to 7.4 s. Under heavy load from other programs the same build took 3.5 and 4.3 times:
the statement then lasts long enough for several checkpoints, after each of which its pages came from storage. That led to the fourth change.
With all four changes, three runs beside the test suite took 2.8, 2.3 and 3.0 times the stock server's CPU time, which meets the limit, and 5.7, 2.2 and 5.0 times its elapsed time. No change was measured by itself.

## Concurrent copies of a database

Four workers that copy and drop a database caused 891 storage reads before, and 1,102 and 1,244 with the first three changes. With the cached pages they caused 107, 125 and 51, about as many as one worker.

## The branch job

`bench branch-jobs --engine postgres --tenants 20 --data-megabytes 200 --depth 5 --rate 150 --warm-up 4 --duration 8 --lifetime-scale 0.3 --follow-urls --seed 6121`, alternating on the idle VM,
whose CPUs waited 29 s for their host in all. A time limit ended one of the three runs with the changes. No job failed, and no answer was wrong. The difference is within the noise.

| | Jobs per core-second | p99 first row, ms | p99 commit, ms | Instances' memory, MiB |
|---|---|---|---|---|
| None of the four | 8.09, 9.38, 9.30 | 83, 49, 52 | 17.6, 12.0, 12.3 | 8,960, 8,879, 8,842 |
| All four | 8.75, 9.05 | 59, 63 | 14.5, 14.5 | 8,899, 8,953 |

## Costs and checks

An instance that keeps overwriting pages can hold two sets of 608 MiB instead of 128 MiB, which spill to the query node's disk. A fork during such a statement waits for a larger persist, for at most 5 s.

The random recovery test passed twice on versions 15 and 18. A model tester read the changes, and ran concurrent loads, updates, truncations, parallel index builds and scans against a ledger, 13 times on 15 and 18,
with forks, killed nodes and the storage quota. It found no wrong answer. Nobody tested files over 1 GiB or 512 MiB of dirty pages.
