# The branch job on separate machines

The targets were 5,000 jobs/s with a p99 of 20 ms on large machines, and 2,000 with 100 ms on 100 one-core machines. **Both were missed.**
These runs have batched lookups and entries, and no PGO. Each ran once, for 10 to 60 s, with `--follow-urls` and a retention of 20 s. None reported a wrong answer.
Most were stopped before the final checks of expiry. Jobs per core-second count the node processes only.

The machines were virtual and shared, and processors differ by up to a factor of 2. A TCP connect took 1.3 to 2.9 ms at the median, and 2.2 to 5.4 ms at p99.
Packets pass through a tunnel that runs on the machine's own cores. With the rest of the system it added 55% to the nodes' CPU time on the busy large machines,
and 150% on the small ones. A one-core machine was saturated at about 75% of its core, because the host took the rest.

## Large machines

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

## 100 one-core machines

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

## Bottlenecks that remain

| Observation | Cause |
|---|---|
| At 3,000 jobs/s the busiest tenant's leader sent 43 MB/s of responses, and the other leaders 4 to 5 | From the code, not from an experiment: each commit's response carries every event since its request's `known_lsn`, so concurrent commits repeat them. The volume is the square of the tenant's rate, times the latency |
| While the host took 2 cores from one storage machine, the p99 first row rose from 50 to 300 ms | Probably the hedge credits. A third of the reads exceeded the fixed delay of 5 ms, which spends them, and a hedge without credits waits 250 ms |
| Migrations time out after 10 s on busy query nodes of 1 and 8 cores, while the p99 of reads is 130 to 290 ms | Not established. They are long enough to continue on the SQL threads, which have a low priority |
| On one-core machines the busiest tenant saturates its query nodes at 400 jobs/s | A tenant gets a third query node at 4,000 log requests a second, which is more than a one-core leader serves |

## What did not help

| Change | Result |
|---|---|
| Large machines at 2,000 jobs/s: hedge a leader's confirmation after 20 ms instead of 2, and a page read after 25 ms instead of 5 | The same p99, and 5% less CPU, which is within the noise |
| One-core machines at 400 jobs/s: both delays at 30 ms, deliveries every 10 ms, and a query node for each 250 log requests a second | No failed job and a better spread over query nodes, but a p99 of 262 to 402 ms, because the leaders stayed saturated |

Neither was kept.
