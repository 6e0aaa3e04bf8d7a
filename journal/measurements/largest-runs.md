# The largest runs

[The previous runs](scale-out.md) completed 1,374 jobs/s on 100 machines. These went to 484 machines and a database of 53 GB. **Every target is missed, and no answer was wrong.**
A request for 1,000 machines was refused, because at most 500 were available.
The runs used the unreleased work of commit ae7a9c49. Its forwarding to homes, its pacing and its benchmark of large databases differ from later commits.

## Questions

Each was written before its run.

1. On about 20 machines: a packet costs a query machine about as much as its SQL. Does the rate rise if a saturated query node paces its own lookups, or leaves their confirmation to the leader? Does a larger load tolerance of homes save page reads? What does a leader's link carry, and which window or machine limits one tenant's load?
2. On 100 machines: do those changes reach 2,000 jobs/s within the limits? Does the script of the largest run work, with its faults, restarts and recorded history? Does capacity follow when log and storage nodes are doubled and halved?
3. On 34 machines, whose disks are each smaller than the database: how much does one tenant load in about 20 minutes, and do 2,000 quiet tenants keep their page reads meanwhile? The 32-core machine's disk has no room for it.
4. On 484 machines, since 1,000 were not available and the query machines' CPU explains the miss on 100: does each machine keep its rate with 24 partitions and 6 cells? What do the controller and the leader of a tenant with 1,000 jobs/s carry? Does a recorded history keep the promises while a fifth of the machines is cut off?
5. On the same machines, because one-core controllers lost their leader for good and no history could be recorded: do controllers with four cores survive the loss of their leader?

The last one has no answer. A deadline in my script skipped that run, and the machines idled for six minutes.

## Method

Every figure is one run of a `--release` build on the machines of [the previous runs](scale-out.md#method). The 20 machines all had a faster processor than many of the others, so rates do not compare across clusters.
The builds for 20 and 100 machines had a patch that changed a few constants at run time. It is not in the repository.

*Verified* now divides a period's verified jobs by its length. The report's `jobs_per_second`, which the previous entry used, divides by the time until the slowest job ended. By that measure,
the trial at 2,000 jobs/s below has only 953. By the new one, the previous entry's trial has about 1,810, against 1,857 here. **So these runs show no gain in capacity on 100 machines.**

The generator changed too. It tries another query node after a failed connection, and sends each parent's SQL to a fixed one of the tenant's URLs. By the code, a parent whose writes arrive at
dozens of nodes is hot on none of them, so they are not forwarded and compete for its lock. The product still behaves that way. The last two runs allowed 4,096 active jobs for each generator instead of 1,024.

## 20 machines: what saves packets

1 controller, 3 log, 5 storage and 11 query nodes, with 100 tenants and 1.6 GB. A busy query machine sent about 1,050 TCP segments a second to the generator, 840 to log nodes, 600 to storage nodes and 60 to its peers.
The rows ran in this order for 18 s each, at 280 jobs/s, while the caches were still warming.

| Setting | Median query machine: busy %, packets/s out | p99 first row, ms | Page reads a job |
|---|---|---|---|
| Unchanged | 67, 2,272 | 82 | 18.3 |
| Batches every 5 ms | 53, 1,715 | 83 | 16.3 |
| Batches every 10 ms | 50, 1,565 | 86 | 15.5 |
| Unchanged | 61, 2,067 | 74 | 15.3 |
| The leader confirms every lookup | 55, 1,690 | 63 | 14.6 |
| The confirmation is hedged after 20 ms, not 2 | 65, 2,090 | 53 | 14.7 |
| Unchanged | 63, 2,287 | 87 | 14.7 |
| Larger load tolerances of homes, and fewer reports | 59, 2,023 | 52 | 13.6 |

At 560 jobs/s, 792 jobs of a trial failed without a change, 162 with the leader's confirmation, 10 with batches every 10 ms, and none with the larger tolerances as well. Batches every 15 ms, directly after the overload, lost 835.
At 480, batches alone gained nothing. That second run began with caches full of the first one's purged tenants, and had 21 to 36 page reads a job throughout.

| Kept change | Reason | Its own gain on 100 machines |
|---|---|---|
| A query node whose timers are late paces its batches, by up to 10 ms | The table above | At 2,000 jobs/s, 3,132 of 30,000 jobs failed without it, and 2,886 and 2,951 with it. That is near the noise |
| A home is compared with the mean load of its peers, not the lowest | The lowest of a dozen noisy levels sends most forks away. Larger tolerances would also delay the reaction on large machines | 5,365 failed with the lowest. Larger tolerances in addition gave no consistent gain: 3,167 alone, and 4,543 and 2,571 with fixed batches |
| Each query node belongs to one partition, chosen independently of the order of the rates | Two machines had no route, and a change of order reassigned many nodes | Not measured alone. No query machine was idle |

The leader's confirmation was not kept, because it adds a round trip to every lookup.

## 100 machines

3 controllers, 5 log, 27 storage and 65 query nodes at cb6f750f, with the standard data set and segments of 32 MiB. The load took 62 s. The faults below came after the second row.

| Offered, verified jobs/s | p99 first row; commit; page read (ms) | Failed | Busy %, median and maximum: query |
|---|---|---|---|
| 300, 304 | 99; 61; 50 | 0 | 30, 60 |
| 600, 601 | 119; 84; 50 | 8, whose forks were alive during the faults | 45, 66 |
| 1,400, 1,406 | 283; 207; 500 | 17 | 69, 73 |
| 1,800, 1,760 | 1,067; 2,118; 500 | 1,095 | 72, 76 |
| 2,000, 1,857 | 1,757; 1,840; 2,000 | 2,520 | 73, 76 |
| 900, 903, for 180 s | 151; 95; 50 | 0 of 162,566 | 58, 66 |

In the last row, the busiest storage machine was 65% busy, the busiest log machine 53% and the leading controller 24%. Its three windows had a p99 first row of 179, 131 and 117 ms, and 16,000 live branches.
At 2,000, a job took 35 ms of a query machine: 12.5 in the node, 13 in the tunnel and the kernel, and 9 withheld by the host. The target leaves 32.

At 900 jobs/s, one node of each role lost power and was restarted, and then a fifth of the machines was cut off for 18 s. About 1,000 jobs failed.
`pagefork fault-test` recorded 23,665 operations through all 65 query nodes meanwhile. It found no violation of safety, but **it failed, with 2,107 of `no_progress`.**
Its last phase reads every branch through every URL, and was still running without an error when its 150 s ended. It therefore did not confirm the final state of every branch.

## 484 machines

3 controllers, 24 log, 132 storage and 325 query nodes at 34d9d356, and 16 generators. The 2,500 tenants and 40 GB loaded in 66 s.

### The controllers collapsed twice

When all nodes started at once, the one-core controllers were saturated, with 1,200 to 1,300 connections each, and served no request for the half minute that I waited. A start of 12 nodes a second worked.

The leader's machine was then 37% to 59% busy. About 25 s into the jobs, its host withheld 27% of its time, and the same state began. **It lasted for the rest of the run, over nine minutes.**
Each controller accepted 200 to 250 connections a second, and logged failed TLS handshakes. The elections that I saw each gave a leader for under 0.4 s. The node had only a quarter of its machine's busy time, and the kernel and the tunnel the rest.

By the code, a node without a leader retries every member, pings them, and searches for relayed routes over new connections, with timeouts of 200 and 500 ms and no growing delay between searches.
That load delays the controllers' own heartbeats beyond the election timeout, which keeps it going. The simulated large clusters charge no CPU time, so they cannot show it.
A delay between searches that grows with the outage and the cluster is the likely fix. It was not built, and larger controllers were not tried.

### The jobs

Forks, reads and commits continued without a controller. The division of the query nodes stayed that of the first trial, at 1,000 jobs/s.

| Offered, verified jobs/s | p99 first row; commit (ms) | Failed | Busy %, median and maximum: query | Storage | Log |
|---|---|---|---|---|---|
| 2,500, 2,518 | 214; 156 | 0 | 42, 69 | 32, 65 | 45, 56 |
| 6,800, 6,037 | 1,085; 646 | 13,969 | 64, 74 | 42, 72 | 48, 61 |
| 8,700, 7,728 | 1,272; 994 | 17,742 | 70, 76 | 48, 72 | 42, 58 |
| 9,700, 8,493 | 4,202; 1,327 | 22,161 | 72, 76 | 50, 72 | 41, 58 |
| 4,400, 4,153, for 180 s | 717; 456 | 43,183 of 790,733 | 54, 71 | 33, 70 | 50, 59 |

The last row's loads include the two minutes of faults. A job cost a saturated query node 12.3 ms, as on 100 machines.
All but 7 of that row's failures were on the generator of the busiest tenant, and 42,578 of them at its own limit of active jobs. That machine lost a third of its time to its host in one sample,
and the tenant could get no further query nodes. I could not separate those causes. The other 15 generators had a p99 of 157 ms for first rows and 103 for commits.

One node of each role then lost power and was restarted, and a fifth of the machines was cut off for 20 s. Those two minutes had 730 and 7,935 errors, against about 200 a minute before.
**No history was recorded,** because `fault-test` needs a controller to create its tenants. Only the jobs' answers were checked.

## Loading one large database

Plain TCP from a log machine carried 117 to 192 MB/s to one peer, and 664 MB/s to five. The leader sends each byte five times, so its link allows 133 MB/s, and 70% of that is 93.
These loads ran for 15 s each on the 20 machines.

| Chunks in flight; the log's admission; a delivery | MB/s, with segments of 64 and 256 MiB | Quiet p99 commit with 64 MiB, ms |
|---|---|---|
| 12; 2 MiB; 768 KiB, as released | 67, 72 | 56 |
| 16; 4 MiB; 768 KiB | 74 | 70 |
| 32; 8 MiB; 768 KiB | 68 | 58 |
| 32; 8 MiB; 2,000 KiB | 77, 80 | 93 |

Larger windows gain at most 15% and delay other tenants, so none was kept. One storage machine was nearly saturated, because a sequential load writes to three nodes at a time.
SQLite also builds each transaction before any of it is sent. Delivery from the followers would relieve neither, and was not built.

The long run had 3 log, 24 storage and 5 query nodes. It loaded 53 MB/s for 11 minutes, and 8 to 15 MB/s while the leader's host withheld 64% of its time.

| Phase | Seconds | Quiet p99 page read; worst tenant (ms) | Most time withheld from a storage machine |
|---|---|---|---|
| Idle | 30 | 8; 54 | 6% |
| Load | 1,320 | 28; 54 | 19% |
| Forks | 33 | 58; 135 | 47% |
| Depth 30 | 35 | 43; 128 | 29% |
| Loss of a storage node | 53 | 22; 103 | 34% |
| Scan of every row | 333 | 132; 410 | 28% |

The large tenant is almost idle during its forks, so the hosts probably caused much of that delay. During the scan, the four one-core query machines were nearly saturated by it.

## Resizing

40 query nodes ran 200 tenants with lifetimes scaled by 0.3, which leaves the longest-lived jobs 3 s before their TTL. Every printed error was a fork that had expired. All log nodes had one core.

| Log and storage nodes | Jobs/s | p99 first row in successive trials of 15 s, ms | Failed |
|---|---|---|---|
| Growing from 3 and 6 | 300 | 498, 1,090 | 5, 27 |
| 6 and 12 | 300 | 153, 160, 356, 302 | 0, 0, 1, 1 |
| | 700 | 374, 599, 237 | 15, 24, 2 |
| Draining, and then 3 and 6 | 300 | 426, 346, 319, 325 | 16, 12, 6, 4 |
| | 700 | 456, 382 | 272, 94, of which 15 refused |

The halved cluster keeps its six partitions. Neither size was driven to its capacity.

That run's load found another defect. With 36 tenants loading at once, the three saturated log nodes repeatedly lost their leadership, and writes failed for about 40 s.
I assume that heartbeats queue behind entries. Log nodes with four cores did not show it.
