# The log's cost and latency in the branch job

## Problem

After [the first round of batching](../decisions/request-path.md), the three log nodes cost 1.8 to 2.2 ms of CPU per job at 1,000 to 1,400 jobs/s, against a
goal of 1.0 at 2,000. Under load a read took 4.5 ms and a commit 7. `bench fork` had fallen from 81,000 to 39,000 forks a second.

**The CPU goal was missed:** the log now costs 1.2 to 1.4 ms at 2,000 jobs/s. The p99 limit of 20 ms held at that rate only with the data in memory.

## Method

The available 20 cores run about 1,300 whole jobs a second. A driver (commit 58a2b53) therefore sends only the job's requests to the log, from two
clients to 200 tenants: a fork, 23 lookups, 6.3 commits with 17 kB of deltas, and a deletion. Its profile and its median latencies matched the real job's.
Log nodes had two threads, as they do on 32 cores. Runs took 8 to 12 s on a VM whose other cores and only disk were busy with builds.
Consecutive runs differ by up to 15%, so small gains were measured side by side. A p99 on that disk varied from 20 to 120 ms for one binary.

## Where the time went

At 2,000 jobs/s, before any change:

| Stage | Median (ms) | p99 (ms) |
|---|---|---|
| A batch of lookups, from its forming to its response | 2.5 | 8 |
| Of that, the leader's confirmation round; the lookups themselves | 0.4; 0.16 | 2.8; 0.45 |
| An entry, from its proposal until it is applied | 3.6 | 26 |
| Of that, a follower's write and sync; the leader's apply | 0.9; 0.7 | 9; 2 |

A lookup waited for the previous batch, and its own batch then waited for the paced write. Two waits in a row made most of the 4.6 ms.

We suspected openraft and the catalog's lock. But openraft's own code was 5% of the CPU, and waits for the lock were under 1%. Applying entries was
22%, nearly all cache misses and on all three nodes. Copying, encrypting and sending page bytes was about a quarter. About 1.8 cores did not depend on
the rate: each entry, batch and delivery wakes threads, and a faster leader only makes more and smaller batches.

## What was kept

| Change | Gain by itself |
|---|---|
| A batch of lookups waits for the tick before it is formed, and not after. Lookups with a lock join it. A commit's response has only its own event | Timed together. Read p50 4.2 to 2.8 ms; the log's messages 14.2 to 11.3 per job; no CPU gain |
| The client asks a follower for its term while it asks the leader | Side by side at 1,500 jobs/s: read p50 2.9 to 1.6 and 3.2 to 1.7 ms; log CPU -3% and -1%; client CPU +0.08 ms a job |
| A follower applies entries every 30 to 60 ms | Log CPU 1.35 to 1.28 ms, in one run each. In profiles, its apply fell from the leader's cost to 57% of it |
| An entry with 64 commands does not wait for the previous one | `bench fork`: 36,000 to 59,000 a second, together with the first and third rows. Commit p50 10.5 to 8.0 ms for 2% more CPU, in one run each |
| Records and appends are answered on their connection's task | Side by side, twice: commit p50 10.0 to 8.5 ms at the same CPU. `bench fork`: 34,000 to 48,000 and 52,000 to 69,000, in one noisy run each |
| A large WAL keeps more spare segments | Side by side for 35 s: the log's disk writes 113 to 103 kB per job |

Each commit's response used to repeat the tenant's events since the client's last update, which is quadratic in the tenant's rate. A client now has two
positions: one for segments, which every response advances, and one for events, which lookups advance. Only a lookup that waits for a held lock, or reads
an earlier position, still repeats events.

The follower that a client asks is the one that last completed the leader's own round. If it is 2 ms late, an empty batch asks the leader to
confirm its term, and the client stops asking followers for 500 ms. At first the whole batch was sent again. When the follower then answered first, the
abandoned copy could take a lock after its release, and the branch's writers waited 3 s for the lease. The leader checks against its current membership that the named followers make a quorum.
The test of a paused and replaced leader fails if the client ignores the follower's term.

Giving the lookups a connection of their own failed the test of a cut link, probably because only the other connection is probed after a repair.
They now share the paced connection, and flush it.

## What lost

| Experiment | Result |
|---|---|
| Clients cache heads, and each confirmation carries the partition's changes (3d08f87) | Side by side, twice: log CPU -2%, client CPU +3% and +4%, the same latency. A lookup costs the leader only 2.6 µs, and a missed invalidation would be a wrong answer |
| New records skip the catalog and the fair queue on their way to storage (f97675a) | +2% and -2% |
| Deliveries every 4 ms instead of 1 | No gain, and a commit p50 of 10 ms instead of 8 |
| A synchronous raft-rs loop (c1be53f) | See below |

With one thread per node, the log cost 1.6 ms instead of 2.2 at 900 jobs/s, and 0.91 at 2,000. But its leader was then saturated, and a read took 9 ms.
Three threads cost 5% more than two, with no better latency.

The raft-rs loop replicates, syncs and applies on one thread, over the same connections. openraft still elected the leader and answered confirmations.
The loop takes no snapshots and zeroes no segments, so it wrote half as much to the disk, and its figures are a lower bound.

| Log CPU per job (ms); commit p50 (ms) | openraft | raft-rs |
|---|---|---|
| Driver at 1,500 jobs/s, side by side, twice | 1.26, 1.43; 24, 19 | 1.18, 1.35; 43, 33 |
| Driver at 2,000, one after the other | 1.27; 17 | 1.09; 14 |
| The real job at 500, side by side | 2.74; 16 | 2.36; 16 |

It saves 5% to 14% of the log, which is about 1% to 2% of a job, and misses 1.0 ms too. That does not pay for a second implementation of snapshots,
membership changes and rejoining.

## Result

| Driver at 2,000 jobs/s | Log CPU (ms) | Read p50 | Commit p50; p99 | First row p50; p99 |
|---|---|---|---|---|
| Before, four runs | 1.33 to 1.44 | 3.9 to 5.1 | 8.1 to 10.9; 22 to 85 | 10.0 to 13.5; 25 to 122 |
| With the parallel confirmation and later, four runs | 1.18 to 1.40 | 1.3 to 2.7 | 6.6 to 16.9; 20 to 75 | 6.8 to 17.4; 21 to 93 |
| At the end, data in memory, one run | 1.25 | 1.3 | 5.0; 10.2 | 5.4; 11.3 |

At 3,000 jobs/s the log cost 1.00 and 1.08 ms, but commits queued for seconds, and in the second run some failed. The cause was not established.
The real job at 1,300 jobs/s cost the log 1.23 ms with one thread and 1.44 with two. That includes the smaller deltas of moved bytes.

| `bench fork` on 20 cores, alternately | 1f8eafa | Now |
|---|---|---|
| Forks a second over 100 tenants | 62,000; 71,000; 55,000 | 61,000; 55,000; 55,000 |
| On one parent | 66,000; 66,000; 54,000 | 69,000; 76,000; 73,000 |
| p99 of one fork at a time (ms) | 2.65; 2.90; 3.14 | 2.50; 2.37; 2.20 |

## What is left

- **The disk decides the p99.** In block traces, this VM's disk served one request at a time. Removing a 25 MB file issued a discard that stalled every sync for
  6 ms, and under the real job the storage nodes' reads kept the disk busy for more than half of the time. Its ext4 also writes the inode in most syncs.
  Log nodes need a disk of their own.
- Snapshots contain the backlog. They and new segments were about half of the log's disk writes, and all replicas take theirs at the same time.
- PostgreSQL's ownership check still uses the leader's own round.
