# The branch job on separate machines

The targets are 5,000 jobs/s with a p99 of 20 ms on large machines, and 2,000 with 100 ms on 100 one-core machines. **Both are missed.**

## Method

Each run below ran once, for 10 to 40 s, with `--follow-urls`, a retention of 20 s, lifetimes scaled by 0.25 (0.15 in the first four of 20 machines) and caches of about a quarter
of a node's data. The data was 2 GB in 500 tenants, with segments of 64 MiB, so the largest tenant has about as many segments as in the standard set. No build had PGO.
No run reported a wrong answer. The machines are those of [the first attempt](#the-first-attempt). Their speed differs so much that which one leads the busiest
partition can change a p99 by half.

A TCP connect took 1.6 to 2.8 ms at the median and 2.5 to 6.6 at p99. A first row takes five round trips (two over HTTP, the fork's record, its replication, and the lookup)
and one for each page that it misses. **The network alone therefore takes 12 to 20 ms,** and an almost idle cluster had a median of 18 to 21 ms and a p99 of 42 to 54.
The limit of 20 ms cannot be tested on it.

## Large machines

6 log nodes of 4 cores, and 5 storage and 11 query nodes of 8. Four generators on machines of their own had 125 tenants each, and one tenant got a fifth of all jobs.

| Build | Offered jobs/s | p99 first row; commit (ms), over the generators | Failed | The busiest leader sent |
|---|---|---|---|---|
| fcad030 | 200 | 42 to 54; 29 to 33 | 0 | 2 MB/s |
| fcad030 | 2,400 | 59 to 66; 47 to 53 | 1 of 60,221 | 27 MB/s |
| fcad030 | 3,600 | 590 to 740; 660 to 5,800 | 21% | 101 MB/s |
| fcad030 | 5,000 | 145 to 2,500; 116 to 3,600 | 15% | 101 MB/s |
| With smaller grants | 3,600 | 51 to 67; 39 to 49 | 0 of 90,357 | 36 MB/s |
| With smaller grants | 5,000 | 425 to 880; 400 to 5,700 | 21% | 173 MB/s |

At 3,600 jobs/s with smaller grants, a job cost 8.0 ms on query nodes, 1.7 on log nodes and 2.3 on storage nodes: 83 jobs per core-second. The busiest query machine used 5.1 of its
8 cores, of which the node had 3.5. The busiest storage machine used 3.3 of 8, and the busiest log machine 2.2 of 4.

**Smaller grants** is the commit "Send only the locked branch's commits with a lock's grant". The collapse left cores idle, and the leader's bytes showed why. The grant of a contended lock
carried every event of the tenant since the wait began, up to 4,096. A longer wait made a larger response, and that made every wait longer. The two runs at 3,600 did not start alike:
the first reused a running cluster, and the second started a new one.

At 5,000 the leader's bytes still explode. From the code, not from an experiment: each unanswered batch of lookups repeats the events of the batches before it. Besides, each of the
busiest tenant's 31 parents then takes 32 commits a second, and a commit holds the lock for about 15 ms on this network, or 35 under that load.

## 100 one-core machines

3 controllers, and one partition for every three log nodes. The generator had 8 cores.

| Log, storage, query nodes | Build | Jobs/s | p99 first row; commit (ms) | Note |
|---|---|---|---|---|
| 24, 21, 52 | 21d9d17 | 383 | 87; 77 | The result of a search. It was 148 before |
| 24, 21, 52 | 21d9d17 | 700, 832, 908, 990 | 224, 159, 151, 369; 160, 151, 136, 317 | Trials of 10 s, without a failed job. 700 followed a doubling of the rate, and 990 an overload |
| 24, 21, 52 | 21d9d17 | 1,400 | 807; 656 | 15% failed |
| 24, 21, 52 | fcad030 | 192 | 70; 62 | The result of a search whose first trial, at 200 with cold caches, had 116 ms. One job failed |
| 24, 21, 52 | fcad030 | 450 | 151; 120 | |
| 24, 21, 52 | fcad030 | 900 from idle | 6,700; 10,000 | 24% failed. It preceded the smaller grants |
| 30, 19, 48 | 3a0e793 or later | 500 | 118; 95 | |
| 15, 26, 56 | 21d9d17 | 600 from idle | 7,000; 10,000 | 26% failed |
| 15, 26, 56 | With 46d1444 | 600 from idle | 197; 153 | 3 of 9,184 failed |

The cluster thus carries about 900 jobs/s, and keeps 100 ms up to between 190 and 380. The runs cannot tell whether fcad030 is slower than 21d9d17 or had slower leaders.

**Nearly every leader is saturated, from about 30 jobs/s on,** and not only the busiest tenant's. At 383 jobs/s the eight leaders used 72% to 94% of their core, of which the node was under a third. The rest
is the tunnel, the kernel and the host's throttling, at 2,000 to 4,000 packets a second each way. Beyond that point batches grow by themselves, so latency rises slowly. Query machines were 36% busy, and
spent 24 ms a job in the node, or 19 at 700 jobs/s. At that cost, 2,000 jobs/s would need more than the 52 query machines have, whatever the leaders do.

No partition moved under load on these machines. On the large ones, with a partition for each node, 8 to 13 steps followed within 25 s of the first load, and 2 to 6 of a later one. None followed while a load stayed steady.

## What was changed

| Change | Effect |
|---|---|
| Query nodes are divided among the partitions by load (3ee42e2) | On 20 machines, the busiest tenant had used two of 12 query nodes, and 77% of the jobs failed at 150 jobs/s, many by a short TTL. It now uses all, and 0.4% failed, with the write intervals below |
| A page whose rows moved is a delta | The leader sends each record five times: 37 kB a job instead of 110. See [the other inputs](untuned-inputs.md#smaller-records) |
| A query node waits longer between batches while more are unanswered (46d1444) | The last two rows above. The later build has other changes too |
| Each lookup of a batch counts as load (fcad030) | Not measured by itself. The busiest partition has the largest batches, so it was undercounted |

The division is a function of the cluster map, because a stored assignment would have changed the controller's format. It knows no tenant's own load, so the small tenants of a busy
partition spread over all its nodes. Some query nodes stayed nearly idle (4% to 20% against 50%), because the published rates are peaks.

## Scheduled batches lost

I expected packets to be the leader's limit. In 8c7b716 the leader counts its busy peers and gives them common send times, and paces its deliveries alike. Three runs on 20 machines (3 log, 5 storage and
12 query nodes, 200 jobs/s, 80% of them for one tenant), with one machine as the leader:

| Interval | Leader's packets a second: in, out | Its machine, with throttling | p99 first row; commit (ms) |
|---|---|---|---|
| None | 3,980, 3,330 | 96% | 100; 94 |
| 10 ms | 2,560, 2,510 | 89% | 112; 104 |
| 20 ms | 2,070, 1,990 | 86% | 111; 99 |

On 100 machines it gave 162 ms at 700 jobs/s, which is no better. My reading is that replication and delivery run back to back, and take whatever time is saved. An earlier variant, a minimum interval between the
writes of each connection, completed 232 jobs/s instead of 180 in an overload, but was not kept or compared with this one.

## The first attempt

These runs have batched lookups and entries, and no PGO. Each ran once, for 10 to 60 s, with `--follow-urls` and a retention of 20 s. None reported a wrong answer.
Most were stopped before the final checks of expiry. Jobs per core-second count the node processes only.

The machines were virtual and shared, and processors differ by up to a factor of 2. A TCP connect took 1.3 to 2.9 ms at the median, and 2.2 to 5.4 ms at p99.
Packets pass through a tunnel that runs on the machine's own cores. With the rest of the system it added 55% to the nodes' CPU time on the busy large machines,
and 150% on the small ones. A one-core machine was saturated at about 75% of its core, because the host took the rest.

### Large machines

3 log nodes with 4 cores, and 3 storage and 7 query nodes with 8. The data was 2 GB. One generator had 500 tenants, and caches held a quarter of the data.
Its tunnel took half a core at 1,100 jobs/s, so later runs used three 8-core generators with 167 tenants each, the same share for the busiest tenant,
and memory budgets of 8 GiB.

| Generators | Offered jobs/s | p99 first row; commit (ms) | Per core-second | Note |
|---|---|---|---|---|
| 3 | 300 | 45 to 59; 35 to 41 | 26 | Even this load misses 20 ms |
| 1 | 1,139 | 64; 49 | 48 | The result of the search with a limit of 100 ms |
| 1 | 2,000 | 170; 93 | 64 | |
| 3 | 2,000 | 85 to 103; 65 to 97 | 70 | No failed job. Query 10.0, log 1.8, storage 2.5 ms a job |
| 1 | 3,000 | 1,035; 3,766 | | Half of the jobs failed. The p99 page read was 2 s |
| 3 | 3,000 | Up to 8,600; 5,100 | | The busiest tenant's generator lost up to 60% of its jobs, and the others none |
| 3 | 3,300, no tenant above 3% | 240 to 330; 200 to 240, then seconds | | The busiest query node used 5.9 cores, and the host took one more |

No machine was saturated at 2,000: the busiest of each role used 4.3 of 8 cores (query), 3.1 of 8 (storage) and 2.3 of 4 (log).

### 100 one-core machines

3 controllers, 500 tenants, 0.7 GB of data, and default caches. The generator had 8 cores.

| Log, storage, query nodes | Partitions | Jobs/s | p99 first row; commit (ms) | Per core-second | Note |
|---|---|---|---|---|---|
| 18, 23, 56 | 18 | 148 | 94; 64 | 17 | The result of the search |
| 18, 23, 56 | 6 | 85 | 79; 58 | 13, at 75 jobs/s | Its last trial. At 150, all six leaders were nearly saturated |
| 30, 18, 49 | 30 | 145 | 82; 63 | 15 | The result of the search. 200 gave 97 to 105 ms |
| 30, 18, 49 | 30 | 400 | 251; 191 | 24 | 0.09% failed. No partition moved |
| 30, 18, 49 | 30 | 1,000, uniform tenants | 578; 403 | 36 | 0.9% failed. Most log and query nodes were saturated |

The log leader with the most load saturates first, on packets: at 148 jobs/s its machine was 74% busy, of which the node was 27%. Each query node has too few requests for one partition
to batch them. Fewer partitions therefore batch little more, and put the same packets on fewer leaders. With uniform tenants a job
took 62 ms of all machines' time, so 2,000 jobs/s needs fewer messages per job, whatever the placement.

### Bottlenecks that remain

| Observation | Cause |
|---|---|
| At 3,000 jobs/s the busiest tenant's leader sent 43 MB/s of responses, and the other leaders 4 to 5 | From the code, not from an experiment: each commit's response carries every event since its request's `known_lsn`, so concurrent commits repeat them. The volume is the square of the tenant's rate, times the latency |
| While the host took 2 cores from one storage machine, the p99 first row rose from 50 to 300 ms | Probably the hedge credits. A third of the reads exceeded the fixed delay of 5 ms, which spends them, and a hedge without credits waits 250 ms |
| Migrations time out after 10 s on busy query nodes of 1 and 8 cores, while the p99 of reads is 130 to 290 ms | Not established. They are long enough to continue on the SQL threads, which have a low priority |
| On one-core machines the busiest tenant saturates its query nodes at 400 jobs/s | A tenant gets a third query node at 4,000 log requests a second, which is more than a one-core leader serves |

### What did not help

| Change | Result |
|---|---|
| Large machines at 2,000 jobs/s: hedge a leader's confirmation after 20 ms instead of 2, and a page read after 25 ms instead of 5 | The same p99, and 5% less CPU, which is within the noise |
| One-core machines at 400 jobs/s: both delays at 30 ms, deliveries every 10 ms, and a query node for each 250 log requests a second | No failed job and a better spread over query nodes, but a p99 of 262 to 402 ms, because the leaders stayed saturated |

Neither was kept.
