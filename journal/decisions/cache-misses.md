# Cache misses, and why the SQLite job stops beside idle cores

## Problem

At d13ccc8c a branch job costs the query nodes 8.3 ms, and the job [saturates near 2,100 a second with six idle cores](../measurements/sqlite-job-with-sender-pacing.md).
The floor is 2,500 a second and 135 per core-second. **It is still missed.** The ceiling is explained, and two changes were kept.

## Method

[cache-misses.patch](cache-misses.patch) applies to d13ccc8c. Its script changes the settings of a running cluster in random order, and reports the median of each setting's windows.
It also timestamps each batch on the query node and on the leader.

- **Quiet:** an otherwise idle VM with 32 AMD EPYC vCPUs, thin LTO, and `bench branch-jobs --follow-urls --tenants 200 --data-megabytes 2000 --lifetime-scale 0.1`. The vCPUs waited 0.5 to 7 s for the host in a run of about a minute.
  A setting has 5 to 15 windows of under a second. In overload it has one window of 3 to 4 s. Similar settings differ by about 1.5% in CPU and 0.5 ms in a lookup.
- **Busy:** a VM of the same kind that also ran other tests, without LTO.

No run had a wrong answer.

## The ceiling

**The query nodes refuse the jobs, not the generator.** [Fork admission](overload-admission.md) holds the start delay of a read at 5 ms above its minimum. That is why `lookup` has about 5 ms in every overload.
**No thread is saturated.** On the busy VM, the busiest thread of a refusing cluster ran 61% of the time. A lookup is slow because each of its threads waits for a CPU.

| A batch of 47 lookups, quiet, at 1,950 jobs/s | ms |
|---|---|
| From its encoding until the leader's handler starts | 0.7 |
| The handler, with the wait for the catalog's lock | 0.3 |
| From there until the sender has the response | 0.5 |
| The follower's term, beyond that | 0.1 |
| Applying the updates and waking the requests | 0.4 |
| A lookup, which first waits for the previous batch | 3.0 |

Every context switch was recorded for 1.5 s at 1,860 jobs/s on the busy VM, with separate threads for RPC. A typical CPU was idle for a fifth of that time.

| Threads | Running | Preempted | Asleep, or woken and not yet running |
|---|---|---|---|
| The leader's two | 48% | 24% | 28% |
| A query node's sender | 29% to 30% | 21% to 24% | 45% to 49% |
| Its HTTP connections | 45% to 54% | 22% to 26% | 23% to 30% |

The kernel mostly wakes a thread on its previous CPU, whether or not that is busy, and moved 1% of the preempted SQL threads. This is [the limited search for an idle CPU](postgres-kernel-costs.md#why-cores-were-idle) that Linux
makes on a machine that is more than two thirds busy. A request passes about ten threads, so **all stages slow down together from about 22 busy cores on.**

Giving the nodes their own CPUs confirms it. The columns for 2,500 had huge pages on log and storage nodes, and one window each.

| CPUs, quiet | At 1,950 jobs/s: lookup; write, ms | Writes over 20 ms | Completed of 2,500 | Mean write, ms |
|---|---|---|---|---|
| All share 32 | 2.9; 9.8 | 2.9% | 2,335 | 35.7 |
| The leader has 2 | 1.8; 7.5 | 1.4% | 2,415 | 12.0 |
| Log and storage nodes have 8 | 1.8; 8.1 | 1.4% | 2,519 | 12.2 |
| They have 8, each query node 10, the generator 4 | 1.7; 7.6 | 0.9% | 2,448 | 13.0 |
| The same, with 2 of the 8 for the leader, and 5 of each 10 for SQL | 1.3; 7.3 | 1.9% | 1,995 | 44.6 |

The launcher does not do that. Reserved CPUs are lost to PostgreSQL's processes, several local clusters would choose the same ones, and nodes on separate machines gain nothing.

## What a miss costs

A C program followed a random chain of pointers on the busy VM.

| Working set | 256 kB | 1 MB | 4 MB | 256 MB |
|---|---|---|---|---|
| ns for each load, with 4 kB pages | 5 | 17 | 140 | 287 |
| With huge pages | 5 | 16 | 142 | 175 |

The L3 cache was of no use, so each miss of a core's 1 MiB costs 150 ns. A request's 250 µs are as long as 1,700 such misses in sequence. These are the shares of 21,000 samples with call graphs,
of d13ccc8c at 350 jobs/s on 8 busy cores, applied to the 8.3 ms. A smaller load has more wake-ups for each job, so the kernel's rows are overstated.

| Work | Share | ms |
|---|---|---|
| SQLite runs statements, with the VFS and the page cache | 12% | 1.0 |
| It compiles statements | 6% | 0.5 |
| It parses schemas, and connections open and close | 5% | 0.4 |
| Encoding rows and columns | 2% | 0.2 |
| Page reads from storage, on SQL threads | 6% | 0.5 |
| Encoding and sending commits | 4% | 0.3 |
| Sessions, streams and the pool, on SQL threads | 10% | 0.8 |
| The executor and its monitor | 5% | 0.4 |
| Client sockets, in the kernel | 8% | 0.7 |
| hyper, tokens, Hrana's entry and REST | 14% | 1.2 |
| JSON, the stream and the start of a lookup, on the connection's thread | 7% | 0.6 |
| RPC connections, of which TLS has 1.5 and the kernel 5 | 8% | 0.7 |
| Batches of lookups and records | 4% | 0.3 |
| Tokio's scheduler, read-ahead tasks, the audit slot and the rest | 9% | 0.7 |
| Within these rows: the kernel; allocators; copying | 23%; 8%; 4% | |

## What was kept

Quiet, at 1,700 jobs/s, with 14 or 15 windows each. Each row but the last also has the second.

| Change | Query, ms a job |
|---|---|
| None | 9.03 |
| A connection's arena prefetches its next block, and the allocator the blocks that it releases | 8.99 |
| A request's future, and an HTTP connection's, are prefetched before each poll | 8.87 |
| A pooled connection, and the first 4 KiB of its arena | 8.99 |
| A cached page, before its reference count is raised | 8.93 |
| Free blocks change threads in batches of addresses, which are prefetched | 8.88 |
| The top of a statement's stack | 8.77 |
| **All** | **8.60** |

The single rows are near the noise. Together they saved 2.8%, 3.3%, 1.9% and 4.2% in four more quiet runs at 1,950 to 2,000 jobs/s. All rows have the allocator's new lists, which were not timed against the linked ones.
[A list without links had gained nothing](query-event-loops.md#other-experiments), because nothing prefetched its blocks.

Other inputs ran on 8 cores of the busy VM, whose disk was overloaded. The changes were switched off and on in one cluster, 20 to 40 times. The first two clusters refused over half of the jobs.

| Input | Query CPU without; with |
|---|---|
| `--round-robin`, ms a job | 9.9; 9.1 |
| `--tables 300` | 13.1; 12.2 |
| `--blob-bytes 12000` | 27.4; 26.6 |
| The job on query nodes with one core | 12.7; 12.4 |
| 16 clients of `@libsql/client` on one warm table over HTTP, µs a request, in two runs | 593; 668, and 629; 625 |
| Over HTTPS | 528; 514, and 609; 599 |
| Over WebSocket | 261; 266, and 327; 311 |
| Over WebSocket with TLS | 294; 305, and 314; 319 |

**The stock client shows no gain beyond the noise.**

**A second batch of lookups leaves once 32 are queued.** With one batch in flight, each stage's time grows with the batch and the batch with their sum. The experiment sent the second after 1 ms, which is about 25 lookups.
A lookup took 2.5 ms instead of 3.0 in one quiet run and 1.2 instead of 1.4 in another, writes did not change, and the log's CPU rose by 0.04 ms a job. In overload 2,327 jobs/s completed instead of 2,245.
The count was chosen over the delay, so that a small node with a long round trip sends no more packets.

## What failed

Quiet, at 1,950 to 2,000 jobs/s. Two figures are those of two runs.

| Idea | Result |
|---|---|
| The five Tokio threads are saturated, [as we had concluded](shared-event-loops.md#the-ceiling) | Wrong. With seven, a lookup took 4.7 and 4.5 ms instead of 2.9 and 3.7, and a job 7% and 6% more query CPU |
| Two more runtimes, for the log's and the storage nodes' connections | With four threads and ticks for HTTP: lookups of 3.8 and 3.7 ms, and 5% and 3% more CPU |
| Four threads that sleep for the rest of 500 µs | 7.88 and 8.30 ms of CPU instead of 7.93 and 8.23. So `--delay-wakeups` has no replacement, and stays |
| Three single-threaded runtimes with ticks for HTTP, and two for RPC | 8.08 and 8.50 ms |
| Ticks on a query node with one core, at 50 jobs/s on the busy VM | 12.4 ms without, 11.9 with 1 ms and 11.1 with 2.5 ms. A read took 1.6, 3.0 and 5.2 ms. |
| The leader's second thread starts at 40% instead of 85%; a connection of its own for lookups; a later hedge of the follower's term | No gain beyond the noise |
| SQL threads yield their CPU every 100 or 200 µs, or use `SCHED_BATCH`; Tokio threads have the default time slice | No gain in both of two runs |
| A query node's threads have a nice value of 5 | Writes took 9.1 and 6.0 ms instead of 10.5 and 6.8. Any other program would then starve the node |
| At most six SQL threads, which wake for four queued tasks | Writes took 8.8 ms instead of 9.8. In overload, requests waited 5 to 9 ms for a thread |
| BBR paces the loopback connections | Wrong: their pacing rates were at least 27 Gbit/s. The machine did not permit CUBIC, so that was not compared |

## The regression since 86d52a43

Each Tokio thread beyond five cost 3% of the query CPU, so the fifth (b15e878b) probably explains about 3 of the 7% to 13%. That is an extrapolation. A comparison on the busy VM, with 5 to 57 s stolen,
gave 83 to 85 jobs per core-second with that commit and 80 to 105 without, and a faster hot branch with it.

The rest fits the smaller batches since 1b04a0ac. From 1,500 to 2,500 offered jobs/s the difference falls from 13% to 8%, and c4a11f7e halves the latency at 1,500. Ticks, which should restore those batches, did not recover it.
**No build without either commit was timed on the quiet VM, so the regression is not isolated.**

## Huge pages

A query node's heap uses them. On the busy VM, whose memory was fragmented, their faults compacted memory for several milliseconds, and the monitor replaced 116 SQL threads as overrunning in 1.5 s while the caches filled.
On one node it replaced 93 in the first 5 s, and 36 in the next minute. Nothing faults those pages in ahead of the SQL threads.

Huge pages on log and storage nodes are an open question. One quiet run with them had lookups of 1.4 ms and writes of 6.8 at 1,950 jobs/s, and two without them had 2.9 to 3.0 and 9.8 to 10.5, at the same CPU time.
That setting cannot change within a run, so the host may be the cause. They stay off because of [their stalls](storage-isolation.md#huge-pages).

## What stands in the way

- **135 per core-second** allows 7.4 ms a job. With the prefetching a job takes 10.4 to 10.9 ms at 2,000 a second, of which the query nodes have 7.9 to 8.2. No row of their profile exceeds 1.2 ms.
- **2,500 a second** then needs 27 or more of the 32 cores with the generator's, and threads wait for CPUs from 22 on. Separate CPUs completed that rate, but 10% of the writes took over 20 ms.

**Not measured:** the job with one client. [A later comparison](../measurements/sqlite-job-with-prefetching.md) has the merged commits on the standard data, and the hot branch. The second batch of lookups was timed only as the experiment's delay.
Storage and log nodes have the new allocator, and their CPU time did not change visibly.
