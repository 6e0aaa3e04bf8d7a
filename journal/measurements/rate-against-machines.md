# The SQLite job on 12 to 100 small machines

The rate grows with the machines: **all limits hold at 7 to 8 jobs/s for each machine, and the clusters saturate at 15 to 23.** 100 machines keep them at 800 jobs/s and complete about 2,000.
**The target of 2,000 jobs/s within the limits is missed,** so 500 machines were not run. No answer was wrong.

| Machines; their cores | Highest rate within all limits | Within those of the first row and the commit | Completed at the highest offered rate |
|---|---|---|---|
| 12; 12 | 80 | 130 | 176 of 180 |
| 25; 28 | 180 | 420, but not 260 | 560 of 560, with 10% idle time left |
| 50; 59 | 400 | 400 | 1,147 of 1,250 |
| 100; 115 | 800 | 800 | 2,049 of 2,800 |

A second run on 100 machines missed the limits at 700, and completed 1,958.

## Questions

Each was written before its run. Processes on one machine share a kernel, and pay little for a packet.

1. On 100 small machines, with the old and the new build: do admitted jobs still fail in an overload, and does a penalty for the storage nodes' load save page reads at 1,500 and 2,000 jobs/s?
2. With one build on 12, 25, 50 and 100 small machines: which rate keeps the limits, and at which do they saturate?

## Method

The *new* build is a release build without LTO of fafc4c92 with the changes to [admission](../decisions/overload-admission.md#which-queue-more-forks-would-lengthen) and placement. The *old* one is 59a1088b.
`scripts/cluster-benchmark/` ran each rate for 24 s after 8 s of warm-up, in ascending order, with the standard lifetimes and 4,096 active jobs for each generator. No row is a steady state of 180 s, and the first has cold caches.

| Machines | Controllers | Log machines | Storage; query machines | Tenants; data |
|---|---|---|---|---|
| 12 | 1 | 3 of one core | 3; 5 | 60; 0.96 GB |
| 25 | 1 | 3 of two cores | 5; 16 | 125; 2 GB |
| 50 | 1 | 3 of four cores | 10; 36 | 250; 4 GB |
| 100 | 3 | 5 of four cores | 20; 72 | 500; 8 GB |

The others have one core, and the generators have separate machines. Segments had 64 MiB. A storage node had 120 MiB of cache and a query node 470, or 225 on 12 machines. **So the smaller clusters cache a larger share of their data.**

The machines are shared VMs whose processors differ by up to a factor of 2. Their packets pass through tunnels that use their own cores, and the shortest round trips take 1 to 3 ms. The three smaller clusters ran at the same time, on parts of the largest.
Five of the machines had 15% to 40% of stolen time in a check before the runs, and were kept. The limits are a p99 of 150 ms to the first row and for a commit, 20 ms for a page read, and 0.1% of failed or refused jobs.

## The new build

Bold rates kept all limits. A page read's p99 is the upper bound of a histogram's bucket.

| Machines | Offered jobs/s | Refused; failed jobs | p99 first row; commit; page read (ms) | Query machines: stolen; idle |
|---|---|---|---|---|
| 12 | **30,** twice | 0; 0 | 78; 41; 20, then 128; 62; 7.5 | 6%; 59%, then 1%; 65% |
| | **55** | 0; 0 | 85; 66; 10 | 2%; 52% |
| | **80** | 0; 0 | 90; 73; 20 | 3%; 42% |
| | 105 | 0; 0 | 149; 117; 50 | 8%; 27% |
| | 130 | 0; 0 | 150; 120; 50 | 12%; 18% |
| | 180 | 84; 0 | 356; 344; 500 | 21%; 5% |
| 25 | **100,** twice | 0; 0 | 64; 42; 15, then 48; 35; 15 | 3%; 58%, then 2%; 63% |
| | **180** | 0; 0 | 81; 57; 20 | 4%; 51% |
| | 260 | 0; 0 | 194; 134; 50 | 7%; 42% |
| | 340 | 0; 0 | 86; 59; 50 | 3%; 39% |
| | 420 | 0; 0 | 129; 98; 50 | 11%; 28% |
| | 560 | 0; 0 | 367; 239; 100 | 19%; 10% |
| 50 | **200,** twice | 0; 0 | 74; 51; 10, then 44; 36; 10 | 1%; 66%, then 1%; 69% |
| | **400** | 0; 0 | 62; 47; 15 | 1%; 54% |
| | 600 | 0; 0 | 230; 130; 100 | 6%; 35% |
| | 800 | 0; 0 | 196; 151; 100 | 10%; 23% |
| | 1,000 | 0; 0 | 361; 256; 100 | 14%; 14% |
| | 1,250 | 2,479; 0 | 584; 390; 500 | 20%; 6% |
| 100, first run | 700 | 0; 0 | 194; 112; 50 | 4%; 46% |
| | 1,000 | 0; 0 | 239; 157; 50 | 5%; 39% |
| | 1,500 | 0; 0 | 368; 262; 100 | 15%; 16% |
| | 2,000 | 648; 0 | 860; 526; 500 | 19%; 8% |
| | 2,800 | 20,197; 6 | 4,375; 1,176; 500 | 22%; 5% |
| 100, second run | **400,** twice | 0; 0 | 108; 68; 20, then 59; 44; 15 | 4%; 61%, then 3%; 64% |
| | **800** | 0; 0 | 83; 65; 20 | 3%; 49% |
| | 1,200 | 0; 0 | 188; 135; 50 | 6%; 34% |
| | 1,500 | 0; 1 | 302; 218; 100 | 12%; 19% |
| | 2,000 | 1,563; 64 | 805; 544; 500 | 20%; 7% |
| | 2,800 | 18,000; 17 | 4,110; 924; 500 | 22%; 4% |

## Old and new on the same 100 machines

The rows are in their order. The *first version* had the admission by page reads, the storage penalty and a larger allowance for the network, but neither the new order of short tasks nor the new `query_urls`.

| Build; seed | At 1,500 jobs/s: p99 first row, commit (ms); page reads a job | At 2,000: refused; p99 first row, commit | At 2,800: completed a second; p99 first row, commit | Admitted jobs that failed, in all |
|---|---|---|---|---|
| First version; 7101 | 258, 192; 17.5 | 4.7%; 631, 653 | 1,878; 2,976, 1,535 | 858 |
| Old; 7101 | 366, 305; 20.8 | 5.2%; 641, 694 | 2,034; 7,786, 1,155 | 393 |
| First version; 7102, with 0.4 times the lifetimes | 242, 188; 19.2 | | | |
| Old; 7103 | 419, 348; 22.5 | 4.3%; 957, 764 | 1,994; 1,090, 1,127 | 39 |
| New; 7101 | 368, 262; 22.1 | 1.4%; 860, 526 | 1,958; 4,375, 1,176 | 6 |
| New; 7103 | 302, 218; 19.1 | 3.3%; 805, 544 | 2,049; 4,110, 924 | 82 |

- **At 1,500 jobs/s, each of the four runs with the storage penalty had a lower p99 commit than both without,** and three had fewer page reads. They also had the other changes to admission, so the penalty's own gain was not isolated.
- **Admitted jobs still fail,** 0.004% and 0.04% of them against 0.02% and 0.2%. Two runs each do not separate those ranges. The slowest 1% of reads at 2,000 jobs/s waited 316 and 395 ms for the SQL thread, against 700 and 690 in the old build and 1,171 in the first version.
- The first guess, that started jobs fail because of page waits, was wrong for these machines. The slowest reads waited at most 185 ms for pages, and seconds for the thread.

## Where the time goes at 2,000 jobs/s

This is the new build's first run.

| Phase | Half done | 90% | Last | The last machine |
| --- | --- | --- | --- | --- |
| A node's last start | 1.2 s | 1.4 s | 1.6 s | No. 168 |
| A shard's load | 30.4 s | 61.6 s | 61.6 s | No. 86 |

1973 jobs/s succeeded on 100 machines, at 37.9 ms of CPU a job. The limit is 19769 jobs/s: 5 ms a job on the 99 cores that the hosts left. 648 jobs failed, of which 648 were refused. The p99 was 860 ms to the first row, 526 for a commit and 500.0 for a page read. A job made 17.6 of those.

| Phase | Half done | 90% | Last | The last machine |
| --- | --- | --- | --- | --- |
| A query node's mean request | 51.2 ms | 92.2 ms | 159.4 ms | No. 130 |

| Request | Count | Typical, ms | Slowest 1%, ms |
| --- | --- | --- | --- |
| fork | 48363 | 31.7: append 24.36, other 5.02, thread 1.87 | 184.2: other 80.39, append 73.84, thread 28.36 |
| rest | 44810 | 30.3: append 26.78, thread 2.23, other 0.96 | 123.9: append 83.08, thread 22.53, other 8.73, lookup 4.78, page_read 4.04 |
| sqlite_read | 1226969 | 32.1: lookup 22.28, thread 6.08, page_read 3.31 | 438.0: thread 316.24, page_read 70.30, lookup 45.01 |
| sqlite_write | 318354 | 32.5: append 22.65, thread 4.10, lookup 3.00, page_read 1.93, compute 0.70 | 503.4: thread 284.64, append 112.08, page_read 47.84, lookup 24.51, lock 23.50, compute 10.74 |

| Machines | Node | Other programs | Interrupts | Disk wait | Stolen | Idle | Least, median and most busy | The busiest | Node ms a job | Packets sent a job | Most MB/s sent |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 3 controller | 3% | 10% | 2% | 0% | 0% | 84% | 8%, 12%, 25% | No. 75 | 0.0 | 1 | 0 |
| 4 generator | 0% | 49% | 7% | 0% | 4% | 40% | 51%, 54%, 65% | No. 86 | 0.0 | 43 | 18 |
| 5 log | 21% | 16% | 5% | 1% | 1% | 55% | 36%, 42%, 49% | No. 80 | 2.2 | 12 | 24 |
| 72 query | 36% | 29% | 8% | 0% | 19% | 8% | 65%, 74%, 76% | No. 132 | 13.3 | 90 | 2 |
| 20 storage | 25% | 33% | 9% | 0% | 12% | 21% | 53%, 70%, 73% | No. 91 | 2.5 | 17 | 11 |

| Query machines | Requests each | Node | Other programs | Interrupts | Disk wait | Stolen | Idle | Mean request, ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Up to 90% | 22918 | 36% | 29% | 8% | 0% | 18% | 9% | lookup 17.45, thread 14.82, page_read 8.33, append 7.04 |
| The last | 21469 | 38% | 29% | 7% | 0% | 24% | 2% | thread 56.79, lookup 26.22, page_read 18.55, append 11.52 |

## What stands in the way

1. **CPU time.** At 2,000 jobs/s the query machines are 8% idle and the storage machines 21%. The limits held only while the query machines were over 40% idle. The node has half of a query machine's busy time; most of the rest is the kernel and the tunnel, for 90 packets a job.
2. **Stolen time grows with the load,** from 3% to 20% on one-core machines, and comes as stalls. The page read's limit is the first to go.
3. **Requests to `query_urls` cannot be refused.** In an overload, the last tenth of the query machines have no idle time, and their requests wait 254 ms for the thread against 36 on the others, in the second run. The failures that its generators printed were one tenant's last reads and commits.
4. **Huge pages are not the cause of the tail.** That was a wrong guess: a query node takes about two such faults a second, of about 11 ms each on these VMs. In one run every second query node had them switched off.
   Those nodes took 6% to 18% more CPU time for a request, and 3.3% to 5.2% of their statements took over 50 ms at 700 and 1,000 jobs/s, against 2.6% to 3.8%.
