# The user's shape on separate machines

75 machines held 40,000 tenants, a database of 209 GB and 160,805 live forks, through a load of 52 GB, a rolling restart and the loss of a failure domain. **No answer was wrong, and no window kept the limits.**
The load generator's host withheld 58% of its time, so the latencies that it saw are upper bounds. PostgreSQL alone held 153,711 live forks, also outside the limits, after two fixes in the storage nodes.
[A later run](production-shape-repeated.md) repeated the whole shape.

## Questions

Each was written before its run. One machine has neither the disk for 280 GB in three replicas nor 96 cores, and its processes share one failure domain.

1. Does the PostgreSQL peak profile hold 150,000 live forks on 12 query machines of 8 cores? What does a live fork take of the storage disks and the query machines' memory?
2. With 40,000 tenants and a database of 200 GB, does the peak profile keep its limits in every window, also beside a load of 50 GB, a rolling restart and the loss of a failure domain?
   What do quiet tenants' page reads take, how full do the disks get, and when are three replicas back?
3. The first run collapsed at 143,000 forks. With its cause in the storage nodes fixed, do the same machines hold 150,000?
4. The second run collapsed too. Do they hold 150,000 once merges leave half of a storage node's bulk slots to its flushes?

## Method

Every figure is one run of a release build without LTO, on shared VMs with round trips of 2 to 3 ms through tunnels that use their own cores. The hosts withheld time, as stated.
Each storage disk had 25.5 GB free. The limits on this network are a p99 of 150 ms for a commit and for SQLite's first row, 400 ms for PostgreSQL's, 20 ms for a page read,
and 0.1% of failed or refused jobs.

## The whole shape

`bench production -- --duration 900 --warm-up 30 --latency-limit-ms 150` ran on five failure domains. Each had 12 storage machines of 2 cores, a query machine of 8 and a log machine of 4, and four had a controller of 2.
The replacement timeout was 60 s. The build was 8737697b with early staging and the first fix below. `machine.sh` ran each step; `production.sh` ran only in the rehearsal.

The rehearsal on one machine used a fiftieth of the tenants and jobs, and databases of 0.6 GB, because that machine's disk allowed no twentieth. It had no wrong answer, and `cluster verify` passed after its loss of a domain.

| Minute | Event | Live forks | p99 first row; commit (ms): SQLite | The large database | PostgreSQL | Refused: SQLite; PostgreSQL | Failures | Quiet page read p50; p99 (ms) | Load, MB/s | Stored GB |
|---|---|---|---|---|---|---|---|---|---|---|
| 1 | The step | 25,691 | 530; 295 | 390; 296 | 1,703; 380 | 14%; 29% | 0 | 6.7; 48.7 | 0 | 705 |
| 2 | The load begins | 48,660 | 545; 334 | 507; 331 | 1,530; 356 | 15%; 12% | 0 | 5.3; 37.3 | 60 | 719 |
| 3 | Restarts | 68,850 | 542; 319 | 563; 304 | 1,386; 347 | 14%; 9% | 2 | 5.1; 33.9 | 58 | 733 |
| 4 | Restarts | 83,922 | 649; 381 | 655; 418 | 1,743; 407 | 22%; 7% | 2 | 4.9; 36.2 | 49 | 736 |
| 5 | Restarts | 97,497 | 602; 348 | 516; 257 | 1,723; 373 | 18%; 19% | 0 | 5.9; 52.3 | 41 | 758 |
| 6 | Restarts | 109,124 | 515; 289 | 474; 317 | 1,523; 354 | 17%; 33% | 3 | 6.8; 47.6 | 52 | 772 |
| 7 | Restarts | 120,141 | 464; 291 | 409; 257 | 1,399; 303 | 13%; 30% | 2 | 5.8; 34.4 | 44 | 783 |
| 8 | Restarts | 129,242 | 623; 332 | 657; 320 | 1,706; 442 | 17%; 35% | 5 | 6.0; 58.6 | 66 | 798 |
| 9 |  | 136,676 | 666; 358 | 795; 319 | 1,605; 429 | 22%; 9% | 0 | 5.0; 38.1 | 74 | 815 |
| 10 | A domain is lost | 141,549 | 594; 333 | 498; 360 | 1,502; 424 | 23%; 43% | 677 | 6.4; 42.2 | 5 | 663 |
| 11 | Repair | 144,105 | 583; 377 | 500; 399 | 1,952; 556 | 31%; 53% | 0 | 8.4; 98.9 | 0 | 761 |
| 12 | Repair | 148,176 | 608; 360 | 809; 495 | 1,485; 608 | 24%; 52% | 0 | 8.8; 129.9 | 25 | 814 |
| 13 | Repair | 150,683 | 556; 325 | 505; 365 | 1,766; 497 | 28%; 59% | 0 | 12.2; 83.4 | 27 | 831 |
| 14 | Repair ends | 154,450 | 440; 249 | 332; 242 | 1,287; 308 | 26%; 47% | 0 | 6.3; 40.0 | 66 | 846 |
| 15 |  | 160,805 | 415; 228 | 530; 254 | 1,223; 273 | 16%; 25% | 0 | 5.9; 35.3 | 49 | 859 |

The p99 of all page reads was in the bucket up to 50 ms, and up to 100 ms in minutes 11 to 13. *Stored* counts only the nodes that answered.

- **The rolling restart** of 74 nodes took 342 s. No SQLite job failed. 14 PostgreSQL jobs did, whose sessions ended with their query node, as the manual says.
- **The lost domain** had 15 machines, 153 GB and a replica of 24,644 segments. No sample had an unavailable partition. 677 requests failed in that minute, nearly all by their timeout of 10 s, and none in the next five.
- **Three replicas were back 190 s after the replacement timeout,** 260 s after the loss. The Raft groups were whole within 5 s of that timeout.
- **The load of 52 GB** took 1,056 s. It lost 120 s to its client's timeout on the lost query node, repeated that one transaction, and slowed to 25 MB/s during the repair. Sums over all its rows matched, in a scan of 69 s.
- **Disks.** The 292 GB of databases took 704 GB before the peak, and all data 898 GB at the end. That filled the 48 remaining disks to 73%, and the fullest to 85%.
- **The end of the run** cuts every lifetime short, so 13,215 PostgreSQL forks needed a cold start for their last read, 1,024 at a time. About 1,730 of those reads timed out.

### Where the time goes

| Phase | Measured | Limit | How the limit is counted |
|---|---|---|---|
| Loading 209 GB over one connection | 2,411 s, 87 MB/s | 1,090 s | 192 MB/s, the most that one tunnel carried in [an earlier run](largest-runs.md#loading-one-large-database) |
| Loading 4,000 PostgreSQL and 36,000 SQLite tenants, beside it | 1,392 and 1,649 s | Not counted | The loader has 12 of each in flight |
| The peak | 394 jobs/s succeeded, at 124 ms of CPU a job with the load and the repair | 19,000 jobs/s | 8.8 ms for the mix of engines, on the 167 cores that the hosts left |
| Restoring 153 GB | 190 s. Half of the segments took 30 s, and 90% took 100 s | 24 s | 48 nodes at their repair limit of 134 MB/s |

| Request, inside the query node | Count | Typical, ms | Slowest 1%, ms |
|---|---|---|---|
| Fork | 391,537 | 32.5: append 18.0, other 12.3 | 295: other 140, append 88, instance 36 |
| SQLite read | 7,937,640 | 14.4: lookup 10.2, page read 2.7, thread 1.3 | 167: page read 96, lookup 54, thread 14 |
| SQLite write | 1,987,773 | 31.5: append 21.7, page read 3.9, lookup 3.1 | 229: append 122, page read 50, lookup 34 |
| PostgreSQL login | 84,288 | 168: instance start 126, lookup 16 | 1,455: instance start 1,180 |
| PostgreSQL statement | 941,684 | 14.5: instance 10.9, lookup 3.6 | 244: instance 242 |

| Machines | Node | Other programs | Interrupts | Disk wait | Stolen | Idle | Least, median and most busy | Node ms a job | Packets sent a job |
|---|---|---|---|---|---|---|---|---|---|
| 1 generator | | 17% | 1% | 0% | **58%** | 23% | 18% | | 41 |
| 5 log | 19% | 11% | 4% | 2% | 18% | 46% | 25%, 34%, 41% | 9.7 | 56 |
| 5 query | 24% | 25% | 3% | 0% | 12% | 36% | 47%, 53%, 55% | 24.7 | 130 |
| 60 storage | 9% | 6% | 2% | 1% | 10% | 72% | 10%, 17%, 29% | 27.1 | 62 |
| 4 controllers | 2% | 4% | 1% | 0% | 6% | 87% | 4%, 5%, 12% | 0.4 | 2 |

Half of the query machines had a mean request of up to 21 ms, and the last one 34 ms. It was slower, and had less work: its host withheld 23% against 9%, and it served 2.5 million requests against 3.0.

### What stands in the way

1. **The machines mostly waited, and the generator's waited most.** It saw a median commit of 73 ms, of which the query node had about 32. Its slow jobs filled its limit of 1,024 active ones, which caused 40,059 of the 79,137 SQLite refusals.
   I looked at its stolen time only afterwards; there was no budget to repeat the run.
2. **The limits are missed inside the nodes too.** The slowest 1% of writes took 229 ms there, half of it in the log, whose hosts withheld 18% and at times 45%. Slow leaders passed their partitions on 25 times.
3. **Nodes refused forks with a third of their cores idle:** 11% of the SQLite forks that were sent, and 31% of the PostgreSQL ones. Their read level was near 1, and a typical read's wait is the log's lookup.
4. **Quiet page reads miss 20 ms in every window,** with a p99 of 34 to 59 ms, and up to 130 during the repair. The query node measures them, so the generator is no cause. The first window, which had no load, was no better than the others.
   The storage machines were 72% idle and lost 10% to their hosts. I did not separate that from the tunnels and the first read of a cold tenant.
5. **The repair reaches an eighth of its limit,** and its last 300 segments took 50 s. It was not profiled.
6. **`cluster verify` does not grow with the cluster.** 13 of 48 storage nodes were reading, 326 MB/s together, so it would have needed 46 minutes. I stopped it after three, so **the replicas were not compared** in this run.
7. **One load uses three storage machines at a time;** see [early staging](../decisions/early-staging.md#what-stands-in-the-way-of-250-mbs).

## PostgreSQL's peak

12 query machines of 8 cores, 6 log machines of 4, 15 storage machines of 2 and a controller ran `branch-jobs --engine postgres --profile peak --rate 500 --data-megabytes 2000` on version 15.
Each run had other machines and a later main. Runs 2 and 3 ended without their last reads, to save machine time, so their latencies are the worse of two generators'.

| Minute | Run 1, near d13ccc8c: live forks; refused; p99 first row, commit (ms) | Run 2, with the first fix | Run 3, with both |
|---|---|---|---|
| 1 | 30,035; 1; 815, 154 | 27,853; 2,318; 1,347, 298 | 28,626; 1,460; 1,388, 406 |
| 2 | 56,701; 1; 603, 111 | 54,632; 166; 807, 145 | 55,644; 1; 712, 117 |
| 3 | 79,847; 26; 634, 108 | 78,079; 33; 737, 117 | 78,803; 8; 920, 140 |
| 4 | 99,421; 145; 779, 169 | 97,676; 356; 846, 152 | 98,639; 163; 967, 175 |
| 5 | 116,171; 189; 823, 191 | 114,028; 946; 1,210, 209 | 115,300; 358; 1,396, 234 |
| 6 | 130,475; 305; 841, 186 | 121,913; 7,266; **2,667, 3,052** | 129,764; 400; 817, 145 |
| 7 | 143,165; 166; 768, 173 | 124,884; 10,662; **5,263, 3,754** | 142,363; 27; 727, 158 |
| 8 | 139,000; 16,229; **5,226, 5,771** | 123,302; 14,916; **5,521, 5,739** | **153,711**; 237; 687, 142 |

**Run 3 holds 150,000 live forks, outside the limits.** No window kept the 400 ms, and 1.1% of its 240,000 forks were refused. The generators printed 7 failures, because the busiest tenant had
connections to 502 branches on one node, which is its share of that node's instances. A start does not move to another node then.

In its last four minutes, a job took 117 ms of the query machines, 45 of them in the node; 21 ms in storage nodes, against 5.4 in a run of 21 s; and 11 ms in log nodes. The query machines idled for 29% of the time, and lost 8% to their hosts.
The storage disks peaked at 127 GB in all, which is 0.8 MB for each live fork with its three replicas and garbage. They held 4.7 to 15.7 GB each. A query machine used at most 18 of its 33 GB of memory.

### Why runs 1 and 2 collapsed

The busiest tenants' WAL appends waited 1 to 10 s, behind a log backlog of up to 1.5 GB on one log node. Four storage nodes had 1 GB of unflushed records and 60 to 84 pending merges,
and wrote only 23 to 47 MB/s while the others wrote up to 120.

| Guess | Evidence | Result |
|---|---|---|
| The limit on writes that outrun garbage collection, which the nodes logged | The four tenants that I checked in run 1 had `throttled_millis` of 0, and the waits were in the stage `append` | Wrong |
| A flush decodes the same index blocks again and again | That was about 30% of one such node's samples. A merge kept 32 recent blocks, and each lookup visits two of every layer in the same order. Above 40 layers a flush cost 225 times as much as above 10 | Fixed, and gone from the profiles. **Run 2 collapsed anyway** |
| The busiest tenant's flush gets one share among all tenants' merges and scans | In the simulator, a flush beside 16 tenants' merges took 1,226 ms instead of 125 | Fixed: other tenants' long jobs leave it half of the slots, and it takes 316 ms. Run 3 did not collapse |

Run 3 had the first form of that rule, under which a tenant's own merges yielded too. That let one overwriting tenant reach 36 layers in a test that allows 30. Exempting its own merges, and gating only while a flush runs,
still left 34. Now a job's first step and the shared batches of small segments do not yield either, and the test has its former 27. The final rule has not run on separate machines.

**The deficit remains.** At the end of run 3, four nodes had 65 to 105 pending merges, and the backlog was growing. A node wrote each ingested byte three to five times, and the slow nodes' rates fit the floor of 64 MiB/s to which
slow reads lower bulk work; no metric shows that limit. A longer peak needs more storage nodes, or merges that skip the WAL of short-lived forks.
