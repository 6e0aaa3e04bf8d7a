# Placement by delay on separate machines

In [the last runs](#run-8), PostgreSQL kept the limits at 500 jobs/s on 96 query cores with a third of the standard data, also with one slow machine. With the standard data **its first row misses the limit,** at 475 ms.
SQLite completed 2,000 jobs/s on one set of 100 small machines and 1,840 on a slower set, and **misses the limits at both.** It kept those of the first row and the commit at 1,000 to 1,500, and that of page reads only at 500. So 500 machines were not run. No answer was wrong.

## Questions

Each was written before its run. Processes on one machine share a kernel and its locks, pay little for a packet, and have no 96 cores.

1. On 12 query machines of 8 cores: do PostgreSQL starts still queue on a few nodes while others idle? Which penalties and how many concurrent starts suit a network
   with round trips of 3 ms? What happens to the limits when one machine has a third of its speed?
2. On 100 small machines with the standard SQLite data and the default segments: does any query node idle, and does any storage node saturate while others do not?
   Do all shards load at once? Which role ends the rate below 2,000 jobs/s?
3. On the 12 query machines again, with six log nodes, because one leader's link was full, and with cheaper starts: which rate keeps the limits, also with one slow machine?
   At three times that rate, do the admitted jobs finish, and how soon is the cluster normal afterwards?
4. On the 100 small machines again, with widths that ignore noise and with batched requests to the log: do page reads and packets fall, and do 2,000 jobs/s keep the limits?
5. On the 12 query machines, with the standard data set, preloaded pages and warm caches: do 500 jobs/s keep the limits, also with one slow machine?
6. On the 100 small machines: which peers get a query node's packets, how slow is a bare round trip there, and which machines make the slowest 1% of page reads?
7. On both clusters, old and new builds on the same machines: what does the machine level gain, and which pages do the storage reads fetch?
8. On both clusters, with page writes in events, cheaper starts and ten storage machines for PostgreSQL: do 2,000 and 500 jobs/s keep the limits, the latter also with one slow machine?

## Method

`scripts/cluster-benchmark/` ran each figure once, in a release build without LTO, for 14 to 24 s after a warm-up of about a third of that. The rows are in their order, and the first have cold caches.
So no row is a steady state of 180 s. Each run had other shared VMs, whose processors differ by up to a factor of 2, and whose hosts withheld up to 67% from single ones. Round trips take 2 to 3 ms.
The runs therefore compare only roughly, and each build has other changes besides placement.

The limits on this network are a p99 of 400 ms (PostgreSQL) or 150 ms (SQLite) to the first row, 150 ms for a commit, 20 ms for a page read, and 0.1% of failed or refused jobs.
A page read's p99 is the upper bound of a histogram's bucket. A job counts in the period of its arrival, also if its last read fails in a later one.
A *slow* machine had a real-time process on each core that ran for 2 ms in every 3.

PostgreSQL 15 ran 100 tenants with `--data-megabytes 2000`, which is 3.7 GB, and standard depths and lifetimes. The standard data was tried in run 5, and did not fit four storage disks of 8 GiB.
SQLite ran the standard data, with segments of 256 MiB, 512 MiB of cache on query nodes and 120 MiB on storage nodes. All four shards loaded at once, and no node was drained.

## PostgreSQL, runs 1, 3 and 5

12 query machines of 8 cores, 4 storage and 3 or 6 log machines of 4, and a controller. With `--follow-urls`, the generator now sends a tenant's other requests to its `query_urls`; earlier runs sent them to any node.

| Run | Offered jobs/s | Refused; failed | p99 first row; commit; page read (ms) | Query machines: least, median and most busy |
|---|---|---|---|---|
| 1: the first placement, one partition | 50 | 0; 0 | 666; 114; 20 | 11%, 14%, 26% |
| | 300 | 0; 0 | 799; 116; 20 | 40%, 49%, 61% |
| | 300, penalties times 0.4 | 980; 0 | 4,018; 299; 50 | 39%, 49%, 65% |
| | 300, CPU level times 0.3 | 319; 0 | 6,709; 239; 50 | 41%, 52%, 66% |
| | 400 | 1,405; 156 | 6,156; 254; 500 | 48%, 59%, 75% |
| | 250 | 0; 1 | 735; 98; 20 | 33%, 47%, 56% |
| | 250, one slow | 0; 0 | 606; 87; 20 | 31%, 48%, 91% |
| | 900 | 6,945; 17 | 7,365; 611; 50 | 31%, 78%, 88% |
| 3: cb915667, six partitions | 100 | 0; 0 | 533; 76; 15 | 14%, 24%, 44% |
| | **200** | 0; 0 | 362; 61; 20 | 18%, 41%, 51% |
| | 300 | 0; 0 | 686; 103; 50 | 32%, 54%, 66% |
| | 300, one slow | 0; 0 | 727; 96; 20 | 45%, 55%, 90% |
| | 400 | 0; 0 | 502; 66; 15 | 52%, 65%, 72% |
| | 500 | 77; 0 | 621; 85; 15 | 68%, 75%, 81% |
| | 500, one slow | 327; 0 | 1,063; 173; 50 | 68%, 83%, 94% |
| | 1,500 | 21,056; 1 | 3,324; 643; 100 | 86%, 89%, 91% |
| | **300,** from 10 s later | 0; 0 | 289; 40; 10 | 37%, 57%, 67% |
| 5: e445ab7e with d3663941 and 4f387f34 | 300 | 0; 0 | 432; 84; 20 | 20%, 49%, 74% |
| | **300** | 0; 0 | 293; 50; 15 | 30%, 44%, 59% |
| | **400** | 0; 0 | 322; 49; 15 | 32%, 54%, 67% |
| | 500 | 0; 0 | 548; 88; 20 | 49%, 67%, 77% |
| | 500 | 0; 0 | 540; 105; 50 | 51%, 67%, 82% |
| | 500, one slow | 0; 0 | 712; 125; 50 | 56%, 72%, 91% |
| | 300, one slow | 0; 0 | 456; 76; 15 | 30%, 53%, 84% |

Bold rates kept the limits.

- **Starts no longer queue on one node.** At 300 jobs/s in run 1, the nodes' mean starts took 100 to 241 ms, in the order of their stolen time. Five concurrent starts for each core were no faster than two.
- **One partition does not carry the job.** Its leader sent 200 MB/s at 300 jobs/s. In the periods with a p99 of seconds, the slowest 1% of page waits took 500 to 700 ms, probably for the delivery of records. So the two changed constants are not the only cause there.
- **An overload ends with its cause.** At 1,500 offered jobs/s, 497 a second succeeded, which is as many as at 500 offered. The capacity was not searched, and 89% busy machines leave little more. One of 10,444 admitted jobs failed: a session ended because its branch was deleted or taken over. That was probably a poll of an expiring fork, which was not confirmed.

### Where the time goes at 500 jobs/s, in run 5

| Phase | Half done | 90% | Last | The last machine |
| --- | --- | --- | --- | --- |
| A node's start | 2.4 s | 2.6 s | 2.7 s | No. 13 |
| A shard's load | 37.4 s | 54.8 s | 54.8 s | No. 23 |

500 jobs/s succeeded on 23 machines, at 159.5 ms of CPU a job. The limit is 3062 jobs/s: 43 ms a job on the 132 cores that the hosts left. 0 jobs failed, of which 0 were refused. The p99 was 548 ms to the first row, 88 for a commit and 20.0 for a page read. A job made 22.1 of those.

| Phase | Half done | 90% | Last | The last machine |
| --- | --- | --- | --- | --- |
| A query node's mean request | 9.8 ms | 17.2 ms | 19.0 ms | No. 14 |

| Request | Count | Typical, ms | Slowest 1%, ms |
| --- | --- | --- | --- |
| fork | 10523 | 32.4: other 12.46, instance 10.05, append 8.28, thread 1.06 | 92.4: other 36.50, instance 28.07, append 21.04, thread 6.08 |
| postgres_file | 264624 | 3.2: page_read 2.58, thread 0.30, append 0.27, compute 0.09 | 25.4: append 18.22, page_read 5.26, thread 1.80 |
| postgres_login | 33598 | 32.9: other 14.09, instance 7.93, lookup 6.99, instance_start 2.67, thread 0.89 | 340.9: instance_start 275.13, instance 47.70, lookup 10.10 |
| postgres_statement | 338405 | 7.1: instance 5.04, lookup 2.08 | 83.8: instance 83.82 |

| Machines | Node | Other programs | Interrupts | Disk wait | Stolen | Idle | Least, median and most busy | The busiest | Node ms a job | Packets sent a job | Most MB/s sent |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 2 generator | 0% | 39% | 6% | 0% | 4% | 52% | 44%, 45%, 45% | No. 23 | 0.0 | 58 | 3 |
| 6 log | 22% | 20% | 6% | 5% | 5% | 42% | 29%, 51%, 60% | No. 6 | 10.7 | 97 | 95 |
| 12 query | 19% | 45% | 2% | 0% | 4% | 31% | 49%, 67%, 77% | No. 11 | 36.0 | 178 | 11 |
| 4 storage | 17% | 13% | 4% | 3% | 4% | 59% | 28%, 37%, 40% | No. 9 | 5.4 | 28 | 29 |

| Query machines | Requests each | Node | Other programs | Interrupts | Disk wait | Stolen | Idle | Mean request, ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Up to 90% | 56309 | 18% | 44% | 2% | 0% | 3% | 33% | instance 4.02, instance_start 1.55, append 1.15, lookup 1.04, page_read 0.94, other 0.70, thread 0.21 |
| The last | 47138 | 20% | 48% | 2% | 0% | 10% | 20% | instance 8.46, instance_start 2.69, append 2.05, lookup 1.88, page_read 1.34, other 1.16, thread 0.43 |

### What stands in the way

1. **CPU for each job.** The query machines spend 126 ms on it, of which the node has 36. The rest is PostgreSQL, the kernel, and the tunnel for 178 packets. At two thirds of the cores, the slowest 1% of starts take 275 ms instead of the 123 at 300 jobs/s.
2. **The last machines are slower, and have no more work.** They serve fewer requests at twice the latency. Placement tolerates that difference to keep tenants warm, and the CPU probe sees little of the instances' queue.
   A probe inside the instances' cgroup would see it, and was not built.
3. **A slow machine keeps 40% of its requests.** Its tenants' parents keep running there, and `query_urls` still names it. Only new starts move.
4. **Round trips.** A typical fork takes 30 ms, of which its append is 8. It waits twice for the parent's owner.
5. In run 3 every node was at 7/8 of its default instance limit, with 18 to 23 of 32 GB free, so idle forks stopped and started again.

## SQLite, runs 2 and 4

3 controllers, 5 log machines of four cores, and 24 storage and 68 query machines of one core in run 2. Run 4 had 22 and 70.

| Run | Offered jobs/s | Refused; failed | p99 first row; commit; page read (ms) | Page reads; query packets a job | Least, median and most busy: query | Storage |
|---|---|---|---|---|---|---|
| 2: 91577fbe | 400 | 0; 0 | 218; 109; 50 | 40; 150 | 20%, 37%, 68% | 16%, 33%, 61% |
| | 1,000 | 0; 5 | 269; 181; 100 | 37; 137 | 51%, 68%, 75% | 36%, 56%, 72% |
| | 1,000 | 0; 248 | 254; 163; 100 | 35; 141 | 60%, 70%, 75% | 32%, 56%, 72% |
| | 1,500 | 0; 2,761 | 537; 2,472; 500 | 32; 128 | 71%, 76%, 79% | 32%, 67%, 74% |
| | 2,000 | 7,296; 3,980 | 1,651; 5,861; 2,000 | 28; 118 | 49%, 77%, 80% | 27%, 62%, 74% |
| 4: the build of run 5 | 400 | 0; 0 | 171; 94; 50 | 35; 131 | 12%, 33%, 66% | 19%, 37%, 57% |
| | 1,000 | 0; 0 | 165; 112; 50 | 25; 93 | 21%, 59%, 71% | 27%, 56%, 69% |
| | 1,000 | 0; 5 | 211; 145; 50 | 24; 93 | 21%, 57%, 71% | 26%, 55%, 69% |
| | 1,500 | 16; 56 | 465; 336; 500 | 23; 94 | 32%, 71%, 79% | 29%, 62%, 73% |
| | 2,000 | 3,646; 701 | 2,744; 2,277; 2,000 | 21; 95 | 42%, 75%, 79% | 34%, 67%, 75% |
| | 600, from 10 s later | 0; 0 | 198; 127; 100 | 20; 106 | 21%, 43%, 63% | 14%, 39%, 63% |

A one-core machine is saturated at about 75%, because its host takes the rest. No query machine idled. One whose host withheld 67% got a fifth of the mean number of requests.

### Where the time goes at 1,000 jobs/s, in run 4

| Phase | Half done | 90% | Last | The last machine |
| --- | --- | --- | --- | --- |
| A node's start | 0.9 s | 1.1 s | 1.3 s | No. 93 |
| A shard's load | 31.8 s | 89.4 s | 89.4 s | No. 100 |

1000 jobs/s succeeded on 100 machines, at 58.7 ms of CPU a job. The limit is 20447 jobs/s: 5 ms a job on the 102 cores that the hosts left. 0 jobs failed, of which 0 were refused. The p99 was 165 ms to the first row, 112 for a commit and 50.0 for a page read. A job made 24.8 of those.

| Phase | Half done | 90% | Last | The last machine |
| --- | --- | --- | --- | --- |
| A query node's mean request | 21.3 ms | 32.5 ms | 66.9 ms | No. 67 |

| Request | Count | Typical, ms | Slowest 1%, ms |
| --- | --- | --- | --- |
| fork | 23778 | 14.4: append 13.04, other 0.71, compute 0.35, thread 0.32 | 122.0: append 67.13, other 38.51, thread 12.54 |
| sqlite_read | 614241 | 14.8: lookup 11.69, page_read 1.88, thread 0.86, compute 0.33 | 108.4: lookup 40.78, page_read 38.61, thread 23.01, compute 5.91 |
| sqlite_write | 156930 | 30.9: append 20.02, lookup 4.38, page_read 3.24, thread 2.32, compute 0.97 | 152.8: append 46.69, page_read 31.04, thread 30.88, lookup 30.55, compute 12.23 |

| Machines | Node | Other programs | Interrupts | Disk wait | Stolen | Idle | Least, median and most busy | The busiest | Node ms a job | Packets sent a job | Most MB/s sent |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 4 generator | 0% | 31% | 5% | 0% | 8% | 55% | 31%, 33%, 49% | No. 100 | 0.0 | 38 | 9 |
| 5 log | 23% | 15% | 5% | 5% | 14% | 38% | 29%, 46%, 48% | No. 6 | 4.6 | 25 | 12 |
| 70 query | 32% | 19% | 5% | 0% | 11% | 34% | 21%, 59%, 71% | No. 99 | 22.1 | 93 | 2 |
| 22 storage | 20% | 25% | 6% | 0% | 11% | 39% | 27%, 56%, 69% | No. 15 | 4.3 | 26 | 10 |

| Query machines | Requests each | Node | Other programs | Interrupts | Disk wait | Stolen | Idle | Mean request, ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Up to 90% | 11856 | 32% | 19% | 5% | 0% | 9% | 35% | lookup 10.45, append 4.07, page_read 3.88, thread 1.55, compute 0.68 |
| The last | 9727 | 27% | 17% | 4% | 0% | 30% | 22% | lookup 20.83, page_read 9.04, append 8.35, thread 4.76, compute 1.71 |

### What stands in the way

1. **The query machines' CPU.** At 2,000 offered jobs/s a job takes 28 ms of them, 16 in the node, and they are saturated. Placement cannot add to that: only 7% of their time is idle.
2. **Admitted jobs still fail in an overload,** 1.6% of them at 2,000 jobs/s. The slowest reads and writes wait 2.5 to 3 s for the SQL thread, some with their branch's lock. Most printed failures are last reads and commits to parents.
   Those go to `query_urls`, whatever the load there.
3. **The busiest storage machines are saturated from 1,500 jobs/s,** while the least busy has 29%. A read can use only its segment's three replicas. Further replicas for a hot segment, or striping, were not built.
4. **Stolen time.** Even at 400 jobs/s the slowest tenth of the query machines lose 40%, and still receive their share of the requests to `query_urls`.

## Runs 6 and 7

The old build is d13ccc8c. The new one adds [the machine level](../decisions/placement-by-delay.md#the-machine-level), and had the rules for resumed statements switched off half of the time.
A program on each one-core machine read its counters every 15 s, and sent three UDP packets a second to echo servers on the storage machines. It took about 1% of a core.
A range covers the four generators, where their reports were not merged.

| Run; storage and query machines; segments | Build | Offered jobs/s | Refused; failed | p99 first row; commit (ms) | Page reads; bare round trips over 20 ms |
|---|---|---|---|---|---|
| 6; 22 and 70; 256 MiB | Old | 500 | 0; 0 | 64 to 81; 39 to 54 | 0.7%; 0.4% |
| | | 1,000 | 0; 0 | 89 to 183; 66 to 253 | 3.5%; 0.8% |
| | | 1,000 | 0; 0 | 85 to 101; 60 to 69 | 1.4%; 0.9% |
| | | 1,500 | 0; 0 | 112 to 114; 78 to 83 | 5.7%; 1.7% |
| 7; 19 and 73; 64 MiB | New | 1,000 | 0; 0 | 130 to 176; 88 to 133 | 1.5%; 1.4% |
| | | 1,500 | 0; 0 | 146 to 170; 104 to 131 | 5% to 9%; 1% to 3% |
| | | 2,000, for 90 s | 0.03%; 0 | 225 to 285; 164 to 220 | 17% to 29%; 5% to 9% |
| The same machines | Old | 1,000 | 0; 0 | 116 to 208; 83 to 135 | 2% to 6%; 0% to 2% |
| | | 1,500 | 0; 0 | 135 to 235; 99 to 239 | 11%; 3% |
| | | 2,000, for 30 s | 0.8%; 0 | 326 to 491; 238 to 308 | 17% to 23%; 3% to 5% |

Runs 6 and 7 count failures only until each period's end, except at 2,000 with the new build. The old build kept the limits at 500 jobs/s for those 30 s, which no other run repeated.

At 1,500 jobs/s in run 6, a job's packets at the query machines were:

| Peer | Sent | Received | Sent without data |
|---|---|---|---|
| Clients | 37.8 | 37.7 | 3.8 |
| Storage nodes | 22.6 | 17.9 | 5.6 |
| Log nodes | 13.1 | 11.8 | 2.5 |
| Query nodes | 4.4 | 4.4 | 1.5 |

The tunnel's threads took 11 ms a job for those 150 packets. The node's socket thread took 8 ms in 135 wake-ups, and the monitor of its SQL threads 0.7 ms.
With segments of 256 MiB the storage machines were 19% to 80% idle at that rate, and with 64 MiB 13% to 59%, although there were three fewer.

The PostgreSQL cluster of run 7 collapsed at 500 jobs/s with both builds: the busiest tenants' WAL waited for their backlog, on four storage disks that were three quarters full.
[The production run](production-shape.md) met the same stall, and run 8 has its fixes.

### Where the time goes at 2,000 SQLite jobs/s, in run 7

| Phase | Half done | 90% | Last | The last machine |
| --- | --- | --- | --- | --- |
| A node's start | 0.6 s | 0.8 s | 1.0 s | No. 16 |
| A shard's load | 27.6 s | 45.5 s | 45.5 s | No. 100 |

1999 jobs/s succeeded on 100 machines, at 36.2 ms of CPU a job. The limit is 20291 jobs/s: 5 ms a job on the 101 cores that the hosts left. 52 jobs failed, of which 52 were refused. The p99 was 267 ms to the first row, 197 for a commit and 100.0 for a page read. A job made 21.3 of those.

| Phase | Half done | 90% | Last | The last machine |
| --- | --- | --- | --- | --- |
| A query node's mean request | 31.0 ms | 46.5 ms | 80.2 ms | No. 56 |

| Request | Count | Typical, ms | Slowest 1%, ms |
| --- | --- | --- | --- |
| fork | 179991 | 14.6: append 13.30, thread 0.57, other 0.39, compute 0.35 | 118.1: append 64.16, other 39.43, thread 11.85 |
| rest | 187706 | 14.3: append 12.67, other 0.82, thread 0.59 | 71.3: append 55.30, other 6.24, thread 5.23, page_read 1.87, lookup 1.84 |
| sqlite_read | 4692453 | 14.7: lookup 11.96, thread 1.43, page_read 1.10 | 270.2: thread 168.30, page_read 62.80, lookup 34.19 |
| sqlite_write | 1210807 | 31.9: append 20.57, lookup 3.91, thread 3.86, page_read 2.74, compute 0.79 | 373.5: thread 208.14, append 67.86, page_read 52.69, lookup 22.07, lock 11.49, compute 11.14 |

| Machines | Node | Other programs | Interrupts | Disk wait | Stolen | Idle | Least, median and most busy | The busiest | Node ms a job | Packets sent a job | Most MB/s sent |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 3 controller | 4% | 7% | 1% | 0% | 6% | 83% | 8%, 8%, 19% | No. 0 | 0.1 | 0 | 0 |
| 4 generator | 0% | 31% | 5% | 0% | 7% | 57% | 31%, 37%, 42% | No. 100 | 0.0 | 39 | 19 |
| 5 log | 22% | 16% | 5% | 4% | 8% | 46% | 39%, 39%, 48% | No. 3 | 2.2 | 15 | 23 |
| 73 query | 40% | 23% | 7% | 0% | 13% | 17% | 45%, 71%, 76% | No. 86 | 14.5 | 91 | 2 |
| 19 storage | 25% | 33% | 8% | 1% | 12% | 21% | 56%, 68%, 74% | No. 13 | 2.3 | 22 | 13 |

| Query machines | Requests each | Node | Other programs | Interrupts | Disk wait | Stolen | Idle | Mean request, ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Up to 90% | 87516 | 40% | 23% | 7% | 0% | 13% | 18% | lookup 12.71, page_read 6.06, thread 5.25, append 4.89, compute 0.62 |
| The last | 72799 | 41% | 24% | 7% | 0% | 15% | 12% | thread 21.65, lookup 18.23, page_read 11.59, append 7.76 |

## Run 8

The build is e55d70b1, with an experiment that no flag enabled. Both clusters ran at the same time, on separate machines.

### PostgreSQL

12 query machines of 8 cores with 900 MiB of cache, 6 log machines of 4, and 10 storage machines of 3.

| Data | Offered jobs/s | Seconds | Refused; failed | p99 first row; commit; page read (ms) |
|---|---|---|---|---|
| 3.7 GB | **400** | 42 | 0; 0 | 331; 52; 15 |
| | 500 | 42 | 0; 0 | 401; 76; 15 |
| | **500** | 42 | 0; 0 | 266; 46; 15 |
| | **500, one slow** | 42 | 0; 0 | 276; 49; 15 |
| The standard data, 10.9 GB | 500 | 75 | 0; 0 | 475; 100; 20 |
| | 500 | 75 | 1; 0 | 481; 96; 20 |
| | 500, one slow | 60 | 7; 0 | 1,452; 330; 50 |

The real-time processes took 64% to 68% of the slow machine in the fourth row, and its requests fell to 20% of the previous period's. They had stayed at 40% in run 5.
With the standard data a job made 31 to 34 page reads instead of 15. The hosts also withheld 30% to 55% from one or two query machines and from one generator for much of that time.
In the last row that generator was saturated, with a p99 dispatch delay of 245 ms, so the row does not measure the cluster. These two causes were not separated.

With 3.7 GB and one slow machine, No. 125:

| Phase | Half done | 90% | Last | The last machine |
| --- | --- | --- | --- | --- |
| A node's start | 2.7 s | 3.0 s | 3.3 s | No. 112 |
| A shard's load | 47.5 s | 52.6 s | 52.6 s | No. 133 |

500 jobs/s succeeded on 29 machines, at 168.8 ms of CPU a job. The limit is 3467 jobs/s: 43 ms a job on the 149 cores that the hosts left. 0 jobs failed, of which 0 were refused. The p99 was 276 ms to the first row, 49 for a commit and 15.0 for a page read. A job made 15.1 of those.

| Phase | Half done | 90% | Last | The last machine |
| --- | --- | --- | --- | --- |
| A query node's mean request | 8.7 ms | 12.1 ms | 19.8 ms | No. 125 |

| Request | Count | Typical, ms | Slowest 1%, ms |
| --- | --- | --- | --- |
| fork | 20824 | 33.5: other 12.32, instance 10.63, append 9.50 | 61.8: other 24.90, instance 19.32, append 14.86, thread 1.91 |
| postgres_file | 394076 | 3.0: page_read 2.70, thread 0.19, compute 0.12 | 23.9: append 20.24, page_read 2.79, thread 0.77 |
| postgres_login | 68157 | 31.1: other 14.08, lookup 8.56, instance 4.01, instance_start 3.67 | 153.6: instance_start 120.83, instance 18.18, lookup 9.60, other 3.23 |
| postgres_statement | 673072 | 3.5: lookup 1.98, instance 1.48 | 32.0: instance 31.57 |
| rest | 21345 | 7.6: append 6.96, other 0.49 | 23.6: append 21.78, other 1.04, thread 0.57 |

| Machines | Node | Other programs | Interrupts | Disk wait | Stolen | Idle | Least, median and most busy | The busiest | Node ms a job | Packets sent a job | Most MB/s sent |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 controller | 2% | 4% | 1% | 0% | 0% | 93% | 7%, 7%, 7% | No. 104 | 0.0 | 1 | 0 |
| 2 generator | 0% | 43% | 5% | 0% | 7% | 44% | 44%, 53%, 53% | No. 133 | 0.0 | 59 | 3 |
| 6 log | 25% | 25% | 7% | 5% | 1% | 37% | 53%, 56%, 60% | No. 108 | 11.8 | 88 | 94 |
| 12 query | 20% | 42% | 2% | 0% | 1% | 34% | 37%, 65%, 80% | No. 125 | 38.8 | 164 | 11 |
| 10 storage | 14% | 13% | 4% | 4% | 1% | 65% | 24%, 31%, 40% | No. 119 | 8.3 | 24 | 11 |

| Query machines | Requests each | Node | Other programs | Interrupts | Disk wait | Stolen | Idle | Mean request, ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Up to 90% | 106095 | 22% | 39% | 2% | 0% | 1% | 36% | instance 3.20, append 1.59, lookup 1.51, instance_start 1.27, page_read 0.59, other 0.53 |
| The last | 58260 | 13% | 57% | 2% | 0% | 5% | 23% | instance 5.58, append 2.42, lookup 2.14, instance_start 2.11, page_read 1.55, other 1.54, thread 0.39 |

### SQLite

These machines were slower: with the old build, the median query machine was 16% idle at 1,500 jobs/s, against 31% in run 7. Segments had 128 MiB.

| Storage and query machines; cache | Build | Offered jobs/s | Refused; failed | p99 first row; commit (ms) | Page reads a job |
|---|---|---|---|---|---|
| 18 and 74; 512 MiB | New | 1,000 | 0; 0 | 142; 109 | 21 |
| | | 1,500 | 0.01%; 0.2% | 477; 627 | 23 |
| | | 2,000, for 120 s | 7.4%; 0.6% | 877; 1,564 | 18 |
| The same | Old | 1,000 | 0; 0.04% | 156 to 338; 117 to 328 | 23 to 27 |
| | | 1,500 | 0; 2 jobs | 317 to 548; 233 to 432 | 19 to 21 |
| | | 2,000, for 36 s | 7.8%; 2.2% | 1,306 to 5,235; 562 to 3,105 | 16 to 21 |
| 22 and 70; 1,900 MiB | New | 1,000 | 0; 1 job | 244; 159 | 21 |
| | | 1,500 | 0; 0.1% | 404; 290 | 15 |
| | | 2,000, for 36 s | 11%; 0.6% | 1,778; 1,391 | 14 |

The new build was better at 1,000 and 2,000, and worse at 1,500, where it saturated the 18 storage machines sooner. Placement by the machine level spreads tenants further, and that used up what
[page writes in events](../decisions/writes-in-events.md) save. The old build's failures count only until each period's end. No page read p99 was under 50 ms.

### What stands in the way

1. **A job's CPU time.** At 2,000 jobs/s in run 7, query machines were 17% idle and storage machines 21%, and the hosts took 13%. The first row and the commit kept their limits with about 30% idle, which needs a fifth less CPU time.
   The node has 14.5 of the query machines' 25 ms a job, and most of the rest is for packets. Another division of the machines cannot help, because both roles are about equally busy.
2. **The page read's limit is near the network's own tail.** At 2,000 jobs/s, 5% or more of bare round trips between these machines take over 20 ms, and about 1% at 1,000. Hedging cannot avoid a stall of the query machine itself.
3. **Packets.** A query machine still sends about 90 a job, against the goal of 48; 38 of them go to clients. Pacing is unchanged, and a typical read still waits 12 ms for its lookup.
4. **Admitted jobs still fail on saturated one-core machines,** 0.6% of them, by lock and request timeouts. Admission watches the start of reads, and in run 8 the slowest reads waited 1.9 s for pages instead.
5. **Placement ignores what a cold node costs the storage machines.** Their load should raise the penalties. A segment's reads still reach only its three replicas, and smaller segments are the only way to spread them.
6. **A running PostgreSQL parent stays on a slow machine** while it has sessions. A typical fork takes 34 ms, of which its append is 10.
