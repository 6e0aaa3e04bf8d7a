# Placement by delay on separate machines

PostgreSQL kept the limits at 400 jobs/s on 96 query cores; 427a936c kept them at no rate. At 500 no job fails, but **the first row misses its limit,** and it does so at 300 too while one machine is slow.
SQLite completes 1,500 jobs/s on 100 small machines, and **keeps the limits at no rate.** No answer was wrong.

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

## PostgreSQL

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

## SQLite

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
