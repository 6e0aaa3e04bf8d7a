# Scaling out with home nodes and batches

[The last runs](separate-machines.md) on 100 one-core machines carried about 900 jobs/s, and kept a p99 of 100 ms up to 380. The target is 2,000, with 150 ms for first rows and commits, and 20 ms for page reads.
**It is missed.** At 1,400 offered jobs/s almost none fails, but no rate kept the limits.

## One benchmark from many machines

Earlier runs gave each generator its own tenants and skew, and reported a range of percentiles. Now every generator computes the whole arrival sequence and runs the jobs of every Nth tenant, and `bench merge` adds up the histograms.
Dividing the jobs instead of the tenants would balance the generators better, but the model of a parent needs all of its commits. The busiest tenant has at most 1,000 jobs/s, which one generator can send.
The generators start together by creating and polling empty tenants, so they need no port and no coordinator.

## Questions for separate machines

Processes on one machine share a kernel, have equal speed, and pay little for a packet. They cannot answer these:

1. On about 20 one-core machines with one partition: do batches relieve the leader, do homes balance query machines of unequal speed, and which role limits the rate? The prototype reached 23 jobs/s a machine.
2. On the same number: do a logarithmic load level, fewer load reports and a lower floor of admission stop the slowest query machine from collecting the jobs? Does a leader with four cores shorten the lookups?
3. On 100 machines with the standard data set and five partitions: does a query machine keep the 28 jobs/s that it has among 20, so that 70 of them reach 2,000? Do skewed partitions and hot segments saturate a few machines first? Does a failure at half the peak give a wrong answer?
4. The same again, because the generators' reports were lost and the trials had cold caches: which rate keeps the limits for the standard 180 s?

[Later runs](largest-runs.md) continue this list.

## Method

`scripts/cluster-benchmark/` ran every figure once, in a build with `opt-level=2` and without LTO or PGO. No report that was kept had a wrong answer.
The machines are shared VMs with round trips from 2 ms, whose packets pass through a tunnel on their own cores. *Busy* includes that tunnel, and *stolen* is the time that the host withheld.
A one-core machine is saturated at about 75% busy and 25% stolen. Some lost 60% to the host at any load, and which ones changed from minute to minute.
The verified rate divides by the time until the last job's active steps ended, so one slow job lowers it in a short trial.

## 20 machines

1 controller, 3 log, 5 storage and 11 query nodes, with 100 tenants, 600 MB and lifetimes scaled by 0.25 or 0.3. Trials took 18 s, and 30 s in the first row.

| Log nodes | Build | Offered, verified jobs/s | For each machine | p99 first row; commit; page read (ms) | Failed |
|---|---|---|---|---|---|
| One core | 53b1d71f | 230, 223 | 11.2 | 193; 143; 50 | 4 |
| Four cores | 53b1d71f | 230, 221 | 11.0 | 85; 63; 50 | 0 |
| | | 310, 289 | 14.5 | 122; 92; 50 | 2 |
| | | 450, 325 | 16.2 | 2,286; 1,523; 500 | 436 |
| The same machines | With 6f0af2cb | 230, 215 | 10.8 | 128; 70; 50 | 0 |
| | | 310, 295 | 14.7 | 114; 79; 50 | 1 |
| | | 450, 360 | 18.0 | 2,036; 872; 500 | 224 |

A one-core leader was saturated (63% busy, 33% stolen) at 2,300 packets a second each way, and its followers had 400. The first row also had a single, busier generator. With four-core log nodes, all query machines saturate together,
at 13 to 14 ms of the node's CPU a job. Storage machines ranged from 16% to 63% busy at 310 jobs/s, so moving hot ranges by latency does not balance them below saturation.

6f0af2cb has three changes besides a lower floor of admission (5 forks a second instead of 20, which exceeded a slow machine's capacity). They were measured only together, and **the differences are within the noise**.

| Observation | Change | Result |
|---|---|---|
| By the code, a lookup delay of 30 ms gives every node the maximum load level | The level is logarithmic | 360 instead of 325 jobs/s in overload, but a higher p99 at 230 |
| Traffic between query nodes, mostly load reports, was 13% of their TCP segments | A peer that is only compared is asked once a second | 5% to 14% fewer packets on the median query machine |
| `query_urls` gave a quiet tenant all nodes of its partition | It names two | None: 23 to 27 page reads a job instead of 22 to 25 |

## 100 machines

3 controllers, 5 log nodes of four cores with a partition each, and 25 storage and 67 query nodes of one core, at 8cff112e. Ten further machines generated the load.
The data set, lifetimes and retention are the standard ones. Segments had 64 MiB, query caches 256 MiB and storage caches 120 MiB. The rows ran in this order, the first ones with cold caches.

| Offered, verified jobs/s | Seconds | p99 first row; commit; page read (ms) | Failed | Page reads a job | Busy %, median and maximum: query | Storage | Log | Leading controller |
|---|---|---|---|---|---|---|---|---|
| 50, 48 | 30 | 156; 78; 20 | 0 | 49 | 9, 28 | 14, 24 | 25, 29 | 11 |
| 600, 561 | 30 | 212; 143; 50 | 0 | 38 | 44, 60 | 38, 62 | 38, 49 | 15 |
| 1,000, 887 | 30 | 329; 237; 100 | 0 | 31 | 54, 71 | 45, 66 | 37, 50 | 13 |
| 1,400, 1,208 | 30 | 417; 305; 500 | 7 | 28 | 64, 74 | 52, 72 | 43, 50 | 14 |
| 2,000, 1,374 | 30 | 3,213; 2,931; 500 | 5,623, of which 4,895 refused | 37 | 75, 77 | 64, 74 | 44, 53 | 17 |
| **750, 744** | 180 | 188; 128; 50 | 0 of 135,367 | 21 | 46, 64 | 34, 55 | 44, 47 | 18 |

The last row had 13,300 live branches and a median first row of 47 ms. Its three windows had a p99 of 155, 184 and 211 ms, and the cause of that rise is not known. The controller's process used at most 5% of its core.

- **The capacity ends at the query machines.** A job costs 18 to 19 ms in the node, against 14 on 20 machines with less data, and nearly as much again in the tunnel and the kernel. At 2,000 jobs/s, each has 25 ms for both.
- **The tail is already over the limit when the cluster is idle and cold.** A first read on a cold node fetches the schema's pages in turn, and some machines lose half their time to the host. These two were not separated.
- Two query machines stayed idle at 750 jobs/s, probably because no partition's route included them.
- At 2,000, commits also failed after waiting for a branch's lock.

An earlier set of machines (22 storage and 70 query nodes, with 6f0af2cb) was faster. Only the progress lines of two of its twelve generators remain, which had the two busiest tenants.
Their p99 first row was 73 and 103 ms at 50 jobs/s, 117 and 152 at 500, 179 and 185 at 1,000, and about 1 s at 2,000, where neither had a refusal.

### Failures

At 700 jobs/s, one node of each role lost power, and 12 s later their whole failure domain, a fifth of the machines, was cut off for 20 s. There was no wrong answer. Of 35,094 jobs, 4,295 failed.
The most frequent printed errors were connection failures and timeouts: the generator does not try another query node. Before the faults, 375 jobs/s on newly loaded data had a p99 first row of 177 ms.
This checks the jobs' answers. It is no recorded history, and the killed nodes were not restarted.

### Loading

The 8 GB took 66 to 142 s, which is the time of the largest tenant's shard. The leader sends each byte five times, to two followers and three storage replicas: 1.9 GB for 600 MB of databases.
Delivering from the followers would leave two of the five, and was not built.

One load failed. With 120 tenants loading at once, a log node that still led three of the five partitions refused writes for over 10 s. `cluster status --wait=balanced` had returned just before the first moves began.
All shards together now load at most 36 tenants at a time. That bound has not run on separate machines, where the shards' starts were staggered instead.
