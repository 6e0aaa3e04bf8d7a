# The user's shape, repeated

75 machines held 40,000 tenants, a database of 209 GB and 207,892 live forks, through a load of 52 GB, a rolling restart and the loss of a failure domain. **No answer was wrong, and no fork was refused.**
**No minute kept every limit,** because PostgreSQL's first row missed its 400 ms in each. The 36,000 SQLite tenants kept all of theirs in 5 of the 15 minutes.

| Over the whole peak | [The first run](production-shape.md), by minute | This run | Limit |
|---|---|---|---|
| Refused forks: SQLite; PostgreSQL | 13% to 31%; 7% to 59% | 0; 0 | 0.1% with the failures |
| Failures | 691 | 686, which is 0.15%. 675 came with the lost domain | 0.1%: **missed** |
| SQLite: p99 first row; commit, ms | 415 to 666; 228 to 381 | 170; 73 | 150: **missed;** 150: met |
| The large database | 332 to 809; 242 to 495 | 96; 82 | 150; 150: met |
| PostgreSQL | 1,223 to 1,952; 273 to 608 | 646; 116 | 400: **missed;** 150: met |
| Quiet page read, p99 ms | 34 to 130 | 21.5 | 20: **missed** |
| Three replicas again, after the replacement timeout | 190 s | 135 s | |

The build and the machines both differ. The first run's hosts withheld about three times as much, so these figures do not isolate the gain of any change.

## Question

It was written before the run. One machine has neither the disk for 280 GB in three replicas nor a network whose delay varies.

The first run refused forks with idle cores, and its generator's host withheld 58% of the time. With machines that are checked first, and with the new admission,
which windows keep the limits? When are three replicas back after the loss of a failure domain, and does `cluster verify` complete?

## Method

It is one run of `bench production -- --duration 900 --warm-up 30 --latency-limit-ms 150 --max-active-jobs 4096`, in release builds without LTO, on shared VMs whose packets pass through tunnels.
The machines had the first run's roles and sizes: 60 storage machines of 2 cores, 5 query machines of 8, 5 log machines of 4, 4 controllers of 2, and a generator of 8. Their memory budgets were 4, 8, 8 and 2 GiB.
`machine.sh check` found three storage machines with 19% to 29% of stolen time, which were replaced before the load.

The tenants were loaded with 59a1088b and a first version of the new admission. Every node was then restarted, 13 minutes before the peak:

- The query nodes ran the new build of [the runs on small machines](rate-against-machines.md#method).
- The others ran 59a1088b with the later changes to verification, merges and repair. That binary also had a temporary log line for each storage job.

So the run has none of the later changes to PostgreSQL. The runs on small machines used other VMs during the load and the first five minutes.

## Each minute

Bold minutes kept all limits of the SQLite tenants. The last column is the most stolen time of any machine in that role.

| Minute | Event | Live forks | p99 first row; commit (ms): SQLite | The large database | PostgreSQL | Failures | p99 page read, at most (ms) | Quiet page read p50; p99 (ms) | Load, MB/s | Stored GB | Stolen %: generator; query; log |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 1 | The step | 29,860 | 210; 81 | 56; 58 | 678; 115 | 0 | 20 | 3.6; 14.4 | 0 | 707 | 1; 17; 46 |
| 2 | The load begins | 56,658 | 220; 95 | 80; 57 | 804; 131 | 0 | 20 | 4.1; 18.9 | 88 | 725 | 20; 21; 32 |
| 3 | Restarts | 79,928 | **124; 58** | 62; 61 | 490; 98 | 0 | 20 | 4.1; 19.5 | 88 | 735 | 12; 11; 7 |
| 4 | Restarts | 99,731 | 243; 105 | 108; 110 | 903; 161 | 2 | 50 | 5.0; 29.8 | 71 | 762 | 19; 16; 7 |
| 5 | Restarts | 117,033 | 227; 80 | 61; 68 | 739; 125 | 1 | 50 | 4.5; 22.8 | 80 | 766 | 20; 14; 16 |
| 6 | Restarts | 131,548 | 173; 71 | 69; 86 | 669; 119 | 0 | 50 | 4.6; 24.8 | 71 | 798 | 7; 20; 5 |
| 7 | Restarts | 144,297 | 184; 65 | 64; 69 | 557; 104 | 0 | 20 | 4.3; 20.7 | 88 | 818 | 5; 9; 9 |
| 8 | Restarts | 155,468 | 159; 62 | 233; 89 | 646; 120 | 5 | 20 | 4.0; 20.3 | 82 | 838 | 8; 9; 15 |
| 9 | Restarts | 165,613 | 216; 78 | 268; 109 | 689; 133 | 3 | 50 | 4.8; 25.2 | 66 | 854 | 9; 12; 13 |
| 10 | A domain is lost | 173,895 | 126; 60 | 167; 74 | 589; 115 | 675 | 20 | 4.7; 25.3 | 30 | 692 | 0; 8; 6 |
| 11 | Repair | 181,986 | 169; 82 | 135; 107 | 623; 123 | 0 | 50 | 4.9; 26.7 | 0 | 794 | 23; 6; 10 |
| 12 | Repair | 189,269 | **114; 59** | 71; 69 | 464; 87 | 0 | 20 | 3.8; 18.4 | 47 | 871 | 12; 1; 10 |
| 13 | Repair ends | 195,845 | **112; 61** | 72; 64 | 448; 88 | 0 | 20 | 3.8; 17.9 | 77 | 896 | 15; 1; 10 |
| 14 | The load ends | 202,400 | **97; 49** | 53; 61 | 420; 77 | 0 | 15 | 3.8; 15.8 | 81 | 913 | 16; 2; 8 |
| 15 |  | 207,892 | **118; 58** | 65; 71 | 477; 86 | 0 | 15 | 3.3; 14.3 | 0 | 916 | 19; 4; 11 |

- **The rolling restart** of 74 nodes took 357 s. Each had its own start time, 4 s after the previous one, and waited until it was safe to stop. No SQLite job failed. 11 PostgreSQL jobs did, whose sessions ended with their query node.
- **The lost domain** had 15 machines and a replica of 24,649 segments. No sample had an unavailable partition. All but six of that minute's 675 failures were timeouts of 10 s, and no later job failed.
- **The load of 52 GB** took 776 s, with 120 s lost to its client's timeout on the lost query node. Sums over all its rows matched, in a scan of 54 s.
- **Disks.** The 292 GB of databases took 707 GB before the peak, and all data 916 GB at its end. The fullest disk had 3.6 of its 25.5 GB free, and two of the 48 counted as full after the repair. A query machine kept at least 14.6 of its 33 GB of memory free.
- **The end of the run** checked all 205,622 live forks without a failure, now that only one second's arrivals end at once.
- **`cluster verify` passed in 318 s,** on the idle cluster, through a query node with the storage nodes' build. It compared the replicas of 40,997 segments at 1,369,538 positions. In one sample all 48 storage nodes were reading, 4.4 GB/s together.

## Where the time goes

| Phase | Half done | 90% | Last | Limit | How the limit is counted |
|---|---|---|---|---|---|
| Loading 209 GB over one connection | | | 2,452 s, 85 MB/s | 1,090 s | 192 MB/s, the most that [one tunnel](largest-runs.md#loading-one-large-database) has carried |
| Loading 36,000 SQLite and 4,000 PostgreSQL tenants, beside it | | | 898 and 1,146 s | Not counted | The loader has 12 of each in flight |
| A node's restart, until it serves | 0.1 s | 0.1 s | 0.6 s | | |
| Restoring the lost replicas, by segments | 25 s | 50 s | 135 s | 26 s | About 165 GB on 48 nodes, at their repair limit of 134 MB/s |

In the peak, 499 jobs/s succeeded at 112 ms of CPU a job, with the load and the repair. The limit is 20,500 jobs/s: 8.8 ms a job for the mix of engines, on the 181 cores that the hosts left. A job made 22 page reads.

| Request | Count | Typical, ms | Slowest 1%, ms |
| --- | --- | --- | --- |
| fork | 428524 | 14.2: append 11.98, other 1.66 | 154.0: other 61.75, append 49.84, instance 30.22, quota 10.27 |
| postgres_file | 3066062 | 3.3: page_read 3.00, thread 0.21, compute 0.12 | 34.5: append 20.55, page_read 12.64, thread 1.14 |
| postgres_login | 103344 | 75.6: instance_start 54.21, instance 8.28, lookup 8.23, other 3.66 | 364.0: instance_start 271.70, other 48.53, instance 25.02, lookup 15.59 |
| postgres_statement | 1358348 | 7.2: instance 4.67, lookup 2.50 | 107.5: instance 106.16 |
| rest | 421889 | 14.3: append 8.69, other 2.54, lookup 1.20, page_read 1.06, quota 0.51 | 162.0: other 109.62, quota 15.16, lookup 14.72, append 13.01, page_read 7.77 |
| sqlite_read | 9917701 | 7.2: lookup 5.66, thread 0.73, page_read 0.65, compute 0.15 | 68.9: page_read 42.16, lookup 19.49, thread 5.53, compute 1.71 |
| sqlite_write | 2472395 | 14.4: append 10.95, lookup 1.10, thread 1.05, page_read 0.92, compute 0.35 | 109.6: append 49.99, page_read 29.91, lookup 12.93, compute 11.71, thread 4.86 |

| Machines | Node | Other programs | Interrupts | Disk wait | Stolen | Idle | Least, median and most busy | The busiest | Node ms a job | Packets sent a job | Most MB/s sent |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 4 controller | 2% | 4% | 1% | 0% | 7% | 86% | 5%, 6%, 11% | No. 14 | 0.2 | 2 | 0 |
| 1 generator | 0% | 27% | 3% | 0% | 12% | 57% | 30%, 30%, 30% | No. 74 | 0.0 | 38 | 12 |
| 5 log | 24% | 17% | 5% | 2% | 5% | 46% | 42%, 47%, 51% | No. 58 | 9.8 | 60 | 26 |
| 5 query | 28% | 29% | 3% | 0% | 4% | 35% | 55%, 63%, 65% | No. 12 | 22.7 | 114 | 213 |
| 60 storage | 8% | 7% | 2% | 1% | 4% | 78% | 12%, 17%, 26% | No. 50 | 20.4 | 53 | 9 |

| Query machines | Requests each | Node | Other programs | Interrupts | Disk wait | Stolen | Idle | Mean request, ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Up to 90% | 3881585 | 27% | 30% | 3% | 0% | 5% | 35% | lookup 3.69, page_read 2.53, append 2.35, instance 1.11, thread 0.78, instance_start 0.57, other 0.27, compute 0.25 |
| The last | 2241922 | 32% | 28% | 4% | 0% | 1% | 34% | lookup 5.01, page_read 3.09, append 2.75, instance 1.47, thread 0.79, instance_start 0.63, other 0.35, compute 0.30 |

The last query machine is the lost one, so its mean covers only the first nine minutes. It also ran the load.

## What stands in the way

1. **PostgreSQL's first row waits for its instance.** Its p99 of 646 ms has a connection with a p99 of 449, and the slowest 1% of logins spend 272 of their 364 ms in the start. Four of the five query nodes declined forks for their start queue, and another node then took each.
2. **The slowest SQLite forks wait for other nodes.** The first row's p99 was 170 ms with 36,000 tenants, and 96 ms for the one large database on the same machines. In the slowest 1% of forks, 62 of 154 ms are `other` and 10 the quota's first grant.
   By the code, a node's first fork for a tenant checks its token, asks a home, looks up the engine, and waits for that grant, one after the other. Those steps were not timed separately.
3. **Quiet page reads miss 20 ms in minutes 4 to 11,** during the restarts, the loss and the repair, at 20.3 to 29.8 ms. They kept it in the seven others, five of which had the load.
4. **A lost query machine fails what was sent to it.** It answers nothing, so those requests wait for their timeout, and the job repeats none.
5. **The repair's last tenth takes 85 of its 135 s.** One target disk had become full by then. The cause was not isolated.
6. **The load is as slow as before.** A SQLite database has one writer, which fills one segment at a time.
