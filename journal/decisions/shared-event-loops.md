# Event loops that share one I/O driver

## Problem

A branch job costs the query nodes 8 ms, and the target is 5. [The last attempt](lean-request-path.md#where-the-polls-run) reached 7.2 ms by running requests on their
connections' threads with ticks, but could not isolate a call that does not yield. The plan was to build event loops that can, as the only path.

**They were built, and lost.** At best they saved about a tenth of the query node at 1,500 jobs/s and nothing at 2,200, and they halved a hot branch's rate.
The comparison did show why the job stops near 2,200 jobs/s with idle cores: [the threads for connections are saturated](#the-ceiling).

## The design

[shared-event-loops.patch](shared-event-loops.patch) applies to 665b4f45. Its variable `X_V` selects the variants.

- The foreground SQL threads become loops, which also poll the connections under `/db/`, WebSockets, and the connections for lookups, records and small reads.
- One Tokio runtime without threads holds their sockets. A loop takes it, polls it without blocking, and releases it before it runs any task. So a loop holds nothing during a poll,
  any other loop continues its work, and today's monitor replaces it. No socket moves when the number of loops changes.
- A request for another node waits for the next poll of the sockets, at most 300 µs, and then leaves in one write for each peer.
- A tick lasts up to 600 µs. It is zero below eight unfinished requests or 0.2 busy cores, and one loop then blocks in the runtime. As many loops are awake as keeps them 85% busy.
- Connections and tenants' tasks take turns, and the latter are in the order of their tenants' cost. REST, TLS handshakes and PostgreSQL stay on the node's runtime.

The engine's 88 tests pass with it, including those in which polls spin or block. `bench noisy-neighbor` was not run, and only 43 of the SQLite system tests were, which passed.

| Variant | Which loop polls a task |
|---|---|
| Shared | Any, from one queue |
| Affine | The one that polled it last. An idle loop takes the tasks that have waited for 1 ms |
| Staged | 42% of the loops prefer connections, and the others prefer SQL |

## On 32 cores

An otherwise idle VM and the plain release build. `bench branch-jobs --follow-urls --duration 6 --warm-up 3 --lifetime-scale 0.1 --tenants 100 --data-megabytes 600`, in the order of the rows.
The host delayed the VM's CPUs by 13 to 23 s in each row, which took 57 to 103 s, and the last two rows fell into a slower period. **Each variant has one run.**
Forks and deletions stayed on the loops in these runs, which the design does not allow, and which favors the loops.

| Build | Query, ms a job, at 1,500; 2,200 jobs/s | Generator, ms | A read's `lookup`, ms | First row p99, ms | Refused or failed at 2,200 | Hot branch, commits/s |
|---|---|---|---|---|---|---|
| 665b4f45 | 8.70; 7.82 | 1.66; 1.56 | 2.7; 4.2 | 33; 43 | 272 | 15,212 |
| Shared | 7.68; 7.83 | 1.28; 1.36 | 1.4; 2.3 | 17; 32 | 0 | 8,378 |
| 665b4f45 | 8.58; 7.31 | 1.67; 1.49 | 1.7; 2.9 | 18; 26 | 18 | 16,508 |
| Affine | 8.54; 8.08 | 1.58; 1.61 | 1.7; 2.7 | 19; 78 | 354 | 6,271 |
| 665b4f45 | 9.23; 8.94 | 1.74; 1.75 | 2.5; 4.6 | 28; 36 | 4,980 | 10,277 |
| Staged | 8.67; 9.51 | 1.59; 1.78 | 1.6; 3.6 | 18; 102 | 2,856 | 6,468 |

The last column is `bench hot-branch --duration 1 --query-nodes 1` with 128 clients over WebSocket. Its loss was not profiled. That branch's transactions form one serial chain, and
each link probably waits for a turn of connections or for a tick. No run had a wrong answer.

The same runs also rotated through 18 settings inside one cluster. A syntax error in the script that summarized them lost those figures.

## On 8 cores of a busy VM

One query node, a release build without LTO, and 250 to 420 jobs/s. One binary's cost varied by 20% between runs, so settings were rotated inside one cluster every 240 ms.
Each figure is the median of 26 windows, for 32 requests. This was an earlier version, whose RPC tasks ran inside the shared runtime.

| Tick, µs | Variant | Query, ms | Mean time of a request, ms |
|---|---|---|---|
| 0 | Shared | 8.19 | 8.1 |
| 600 | Shared, connections first | 8.88 | 6.1 |
| 600 | Shared, in turns | 8.67 | 5.2 |
| 600 | SQL on the loop that read the request | 8.21 | 5.1 |
| 600 | SQL on one loop for each tenant | 8.55 | 5.5 |
| 1,200 | Shared, loops 95% busy | 8.88 | 8.4 |
| 1,200 | SQL on one loop for each tenant, 95% busy | 8.22 | 9.7 |

RPC tasks inside the runtime are serial, and would limit a node to an estimated 2,000 jobs/s, so they became tasks of the loops. Seven settings of that version all cost 10.4 to 11.3 ms,
and in four pairs of runs it cost 15% to 23% more than 86d52a43.

## Wrong guesses

| Guess | Result |
|---|---|
| Sleeping and waking threads is the cost | The loops slept twice a job, and a job cost the same. Ticks of 0 to 1,200 µs made no difference |
| A request's state is cold because it moves between cores | Affinity gained 5% in the first version and nothing in the second. One saturated loop, which moves nothing, still took 6.2 ms |
| REST on another runtime is cheap | Two requests a job, with their audit slot and the read-ahead, cost that runtime 0.9 ms and ten context switches |

## Where the time goes

The first version at 276 jobs/s, in 9,635 samples with call graphs.

| Work | Share |
|---|---|
| SQLite runs statements, with the VFS, the page cache and the encoding of rows | 16% |
| SQLite compiles statements and parses their schemas | 8% |
| Streams and sessions around a statement | 12% |
| hyper; Hrana's entry point; decoding and the pipeline | 6%; 4%; 6% |
| Client sockets, in the kernel | 9% |
| RPC and batches, of which the kernel has 5 | 13% |
| Decoding and caching pages; encoding commits | 5%; 4% |
| The node's runtime | 12% |

The VM has no hardware counters, so 103,000 samples of the loops were classified by the instruction that precedes each. Loads have 38%, stack accesses and function entries 19%, atomic operations 6%,
and arithmetic 9%. The kernel and libc have 23%. The samples cover 645 kB of code on 1,441 pages, and a core's L2 cache has 1 MiB. No function's loads exceed 2%.

So a request mostly waits for memory, in all of its code, on whichever thread it runs. The prototype that reached 5.2 ms agrees: its loops gained nothing and its ticks 4% until it also left out the limits,
streams and sessions. **5 ms needs a request that touches much less code and data.** No arrangement of threads gave that, in [three attempts](query-event-loops.md).

## The ceiling

A query node had one Tokio thread for three SQL threads, on the assumption that connections take a quarter of its CPU. They take 40% to 55%, and at least 3.5 ms a job.
Each of the two nodes on 32 cores had four such threads, which saturate near 2,250 jobs/s. Responses from the log then wait in the same queue as HTTP, which shows as the stage `lookup`.

The same state on 8 cores of a busy VM: one query node with `--worker-threads 3`, 280 jobs/s, 50 tenants and 200 MB, without LTO. There were three alternating runs of 5 s, and the host took 6.8 s in all.

| Tokio threads | A read's `lookup`, ms | Read p50, ms | First row p99, ms | Query, ms a job | Log, ms a job |
|---|---|---|---|---|---|
| One, which is 96% to 99% busy | 3.0, 2.4, 5.1 | 6.4, 5.2, 10.5 | 29, 22, 67 | 8.8, 8.8, 9.3 | 3.8, 3.9, 3.5 |
| **Two** | 1.4, 1.6, 1.7 | 2.9, 3.5, 3.7 | 16, 16, 16 | 9.5, 10.4, 10.2 | 4.3, 4.3, 4.2 |
| One, and a second runtime with one thread for batches and small reads | 0.9, 1.3, 1.0 | 2.6, 3.9, 3.0 | 18, 18, 16 | 9.0, 10.0, 9.4 | 4.8, 4.5, 4.7 |
| One that polls its sockets after 8 tasks instead of 61; one run | 6.4 | 16.4 | 70 | 10.0 | 3.5 |

**A node now has one Tokio thread for two SQL threads.** That costs CPU at equal load, because a saturated thread batches more: 8% to 18% of the query node for twice the threads.
On 32 cores it is five threads instead of four, which was expected to move the ceiling to about 2,800 jobs/s. **[A later run](../measurements/sqlite-job-with-sender-pacing.md) saturated near 2,100,** and [the cause was another](cache-misses.md#the-ceiling).

`bench hot-branch` with 128 clients could not tell three threads from two, in nine runs each while the host took 104 s. The medians were 14,959 against 16,020 commits/s over HTTP, and 12,535 against
11,969 over WebSocket. Single runs ranged from 5,487 to 20,922. The loss of 7% over HTTP needs a quiet run.

The second runtime had the shortest lookups, and would keep them from waiting behind REST requests. But it adds a wake-up to each request of an idle node and to PostgreSQL's page reads, and
neither cost was measured well enough to keep it. It is the next thing to try for latency. These runs precede [the removal of the millisecond timers](sender-pacing.md).

## What was not tried

| Idea | Estimate |
|---|---|
| Held reads, which overlap a read with its lookup | They hide a page read, 0.7 ms of a typical read's 3.3. The prototype saved 0% to 4% of the CPU |
| Fewer parses and compilations | At most 10%. The prototype's reuse of schemas saved 1% to 5% |
| The allocator; copying | About 5% each. Most of the former is the cache miss on a free block, which [only moves](query-event-loops.md#other-experiments) |
