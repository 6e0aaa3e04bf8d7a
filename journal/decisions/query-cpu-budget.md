# The CPU budget of a query node

## Problem

A branch job costs the query nodes 8.5 ms, and their budget is 4.5. A stand-in without product logic (hyper, the same SQL, 8 appends, 20 remote pages and
25 confirmed reads) costs 3.0 to 3.7 ms. [Event loops](query-event-loops.md) did not close the gap. **The budget is still missed.**

## Method

- **Quiet:** an idle 32-vCPU VM, the plain release build, 1,600 jobs/s, 200 tenants and 2 GB. A script changes a setting of the running cluster every 4 or 6 s.
  Equal windows differ by up to 3%.
- **Profile:** the share of a query node's samples on a busy VM, at 150 to 300 jobs/s, without LTO. CPU per job was useless there: one cluster went from
  11.3 to 7.8 ms within seconds when builds saturated the machine, because delayed threads process larger batches.

Neither VM has hardware counters, so instructions, cycles and IPC are unknown. The stand-in was not run again, and only its total is known.

## The budget

Quiet, the SQL threads take 4.6 ms and the Tokio threads 3.9. The table divides that by the profile. The counts are from the busy VM, or from [SQL threads](sql-threads.md#what-is-left).

| Work | Count per job | Share | ms |
|---|---|---|---|
| Client sockets, in the kernel | 33 requests | 8% | 0.7 |
| hyper, tokens, Hrana's decoding and the start of a lookup | 31 | 18% | 1.5 |
| REST and the audit log | 2 | 5% | 0.4 |
| RPC connections and batches of lookups | 39 messages | 8% | 0.7 |
| Sleeping and waking threads | 59 context switches | 9% | 0.8 |
| Parsing schemas; opening and closing connections | 1.1; 0.8 | 7% | 0.6 |
| Compiling statements | 20 | 5% | 0.4 |
| Running them, with the page cache | 39 statements, 155 pages | 12% | 1.0 |
| Storage reads and commits, on SQL threads | 20 to 25; 6.3 | 9% | 0.8 |
| Sessions, the pool, encoding results, the schedulers and the rest | | 19% | 1.6 |
| Within these rows: allocation; copying memory; system calls | 2,200; unknown; 234 | 6%; 5%; 21% | |

No item explains the difference from the stand-in. Sibling forks already share parsed schemas and statements, so the parses are those of the 30% that migrate.

## What was kept

| Change | Gain by itself, as a share of the profile |
|---|---|
| A connection keeps its parsed schema after it has committed a schema change | Parsing 5.4% to 4.0%, side by side. A migration causes three parses instead of four, and a script of autocommit `CREATE` statements one instead of one for each |
| A request's future is boxed before it is wrapped, and a transaction is boxed. The future has 7 kB, and the code had a dozen copies of it | Copying memory 5.4% to 3.8%, in separate runs |
| A connection lists its large blocks without a hash set, a journal starts with 16 KiB, and headers are freed before the request waits | Side by side: SQLite's allocator 2.5% to 2.1%, journals 0.4% to 0.3%, and freeing headers 0.4% to 0.2% |

With seed 2 and 300 tables, side by side at 50 jobs/s, parsing fell from 11.2% to 8.4% of the profile, but the total did not: 23.9 and 24.1 ms. The newer binary also has
group commit, the session list and more metrics, and makes 9% more allocations.

Keeping the schema was once [deleted as a bug fix](../bugs/sqlite/stale-view-statement-cache.md). The bug was in the statements, which each schema change now discards.
A transaction in which a schema change was followed by an error or a `ROLLBACK TO` still closes its connection.

A task moved to the background after 10 ms of wall time, so on a saturated node preemption demoted short migrations, which then starved. It now takes CPU time.
With both query nodes of a cluster on one core at 90 jobs/s, in two side-by-side runs with the cores exchanged, failed jobs fell from 16 and 9 to none, the
p99 of a migration from 326 and 298 ms to 163 and 257, and that of the first row from 122 and 111 ms to 91 and 67.

## What was not kept

Quiet, at commit 9692bb62. That script lost the time of SQL threads that had exited, so the SQL column has only the windows without such a loss.

| Change | Tokio threads, ms | SQL threads, ms | p99 first row, ms | Decision |
|---|---|---|---|---|
| None: four Tokio threads for ten SQL threads | 3.88 to 3.95 | 4.5 to 4.7 | 13 to 17 | |
| Three Tokio threads | 3.40, 3.46 | 4.5, 4.8 | 23, 30 | Misses the latency limit. On a second VM it did not (see below) |
| Two | 2.50, 2.52 for each offered job | 4.2 | 45, 49 | Saturated: 12% of the jobs were refused |
| Code and constants copied into anonymous huge pages | 3.84 to 3.94 | 4.5, 4.6 | 13 to 25 | No gain |
| Each query node pinned to nine cores, and all other processes to the rest | 3.69 to 3.73 | 4.2 | 13 to 17 | 7%, but only where nodes share a machine, and a node could no longer use idle cores |
| The same, with separate cores for Tokio and SQL threads | 3.80 to 3.93 | 4.2, 4.5 | 13 to 17 | Worse than the row above |

Polling an HTTP connection again at once when it wakes itself was added and removed. The Tokio threads took 4.02 and 3.48 ms with it, and 3.95 and 3.51 without.

## Delayed wake-ups

Two saturated Tokio threads cost far less than four, and so did the storage nodes behind them, because every stage then handles larger batches. Commit a12dc014
causes that on purpose: a thread sleeps before it parks. It can also give HTTP connections single-threaded runtimes of their own, beside one for RPCs.
Each figure is one quiet window of 4 s. The host delayed the VM's CPUs by 23 s in run A, 13 s in run C, and at most 3 s in the others.

| Run | Threads | Setting | Query, ms | Storage, ms | p99 first row; commit, ms |
|---|---|---|---|---|---|
| A | 4 shared | None | 8.81, 9.19, 8.73 | 1.70 to 1.84 | 14 to 30; 12 to 19 |
| | | Sleep 150; 400; 800 µs | 8.69; 8.39; 8.45 | 1.58 to 1.62 | 30 to 52; 25 to 31 |
| | | SQL threads sleep 200 µs | 9.11 | 1.82 | 22; 19 |
| | | 16 instead of 4 queued tasks wake a SQL thread | 8.80 | 1.82 | 18; 17 |
| | | Lookups every 2 ms; storage writes paced from two requests | 8.80; 8.98 | 1.85; 1.81 | 17 and 21; 15 and 18 |
| B | 4 shared | None | 8.22, 8.26, 8.48 | 1.85 to 1.87 | 13 to 18; 11 to 13 |
| | | Sleep 400 µs | 7.99, 7.78 | 1.44, 1.48 | 19, 17; 16, 15 |
| | | Sleep 800 µs | 7.31 | 1.57 | 22; 19 |
| | | Queue of 16 | 8.01 | 1.83 | 15; 13 |
| | | **Sleep 400 µs and queue of 16** | 7.06 | 1.41 | 17; 15 |
| C | 3 HTTP, 1 RPC | None | 8.60, 8.44 | 1.61, 1.90 | 27, 20; 20, 13 |
| | | HTTP threads sleep 200 µs | 7.90 | 1.78 | 18; 14 |
| | | They sleep 500 µs and the RPC thread 250; also a queue of 16 | 7.69; 7.21 | 1.37; 1.59 | 25 and 27; 21 and 23 |
| D | 4 HTTP, 1 RPC | None; sleeps of 200 and 100 µs | 8.55; 7.88 | 1.68; 1.56 | 13 and 21; 11 and 18 |
| E | 3 HTTP, 2 RPC | None; sleeps of 300 and 200 µs | 8.38; 7.52 | 1.74; 1.66 | 12 and 19; 11 and 15 |
| F | 3 shared | None; sleep 300 µs | 7.73; 7.22 | 1.63; 1.51 | 12 and 19; 10 and 15 |

Separate runtimes gain nothing. The rows without a setting include the kept schema and the boxed futures, but also group commit, and are no cheaper than the 8.5 ms of the
first VM. Those changes therefore show no gain in total that exceeds the difference between VMs.

The bold row takes the cluster from 87 to 104 jobs per core-second. Every such gain costs latency, and the p99 limit decides the highest rate, so it became
`--delay-wakeups`, which was off by default and is now [deleted](#randomized-settings). It slept only while each thread had 8 pending requests and 2,000 a second. That version was not timed on the quiet VM.
Side by side on the busy one, where both clusters were overloaded and failed over half of their jobs, it cost 11.4 against 13.0 ms per completed job.

## Randomized settings

Runs of one binary differ by more than any remaining change gains. Commit 993bb180 therefore reads its settings from shared memory. Its script switches all of them at random
every 150 or 300 ms, pairs each window with its complement, and regresses the CPU per request on the settings. The table has three runs of 30 to 75 s on the quiet VM, at 1,900 jobs/s with
six or eight Tokio threads. The standard error is 0.2 to 0.3 points, and 0.6 for the HTTP server.

| Change | Query CPU | Decision |
|---|---|---|
| 16 instead of 4 queued tasks wake a SQL thread | -2.0%, -3.0% | Kept. The mean latency did not rise |
| An evicted connection is freed in bulk, without `sqlite3_close` | -1.0% | Kept |
| A small response is copied and written with `send` instead of `writev` | -0.6% | Kept |
| A small body is copied out of hyper's read buffer | -0.5% | Kept |
| A minimal HTTP server on `httparse` instead of hyper | -3.9% | Not kept. That is an upper bound: it has no timeouts, chunked bodies, upgrades or detection of a disconnect |
| Prefetch instructions for a pooled connection and its arena | -0.8% | Not kept: it needs assembly and guesses SQLite's layout |
| The lookup precedes the decoding, so that one poll on one thread builds and drops a session | -0.2%, +0.2% | No gain |
| Tokio threads sleep 200 µs before they park; 200 or 400 µs | +0.9%; +1.1% | Deleted. At this rate they seldom park. 400 µs alone is about -0.7% |
| The same 200 µs on storage nodes; on log nodes | +0.2%; +0.6% of all nodes' CPU | No gain |
| The monitor wakes a thread only if the queue has not drained | +0.7% | No gain |
| The SQL thread that completes a request polls its connection, and writes the response | **+6.6%** | Lost |

The last row was our best guess, because it removes a wake-up from every request. It also lost 3% and 7% on the busy VM. The likely causes are that the kernel's TCP code then
shares a CPU cache with SQLite, and that the connection's state moves between more cores. On the busy VM, prefetching a request's future gave -0.6% with an error of 0.8.
An interrupt is now an atomic flag instead of a `CancellationToken`, which locks for each clone. That was not timed.

The monitor replaced 2 to 17 SQL threads in each of ten runs, which costs no measurable CPU, and 103 in one. In a profile on the busy VM, the SQL threads had almost no long calls, so the
likely cause is that their CPU clock includes the time for which the host delays the VM. The rule is unchanged.

## Threads for connections

Four Tokio threads use 3.3 cores at 1,700 jobs/s, so they saturate long before the ten SQL threads. A node now has four for every five SQL threads. Each row is one run of 12 s. The new builds have the
four kept changes, the prefetches and the monitor's rule.

| Build; Tokio threads | Offered jobs/s | Verified | Per core-second | Query, ms | p99 first row; commit, ms |
|---|---|---|---|---|---|
| add4b200; 4, first and last run | 1,800 | 1,797, 1,800 | 92.7, 95.8 | 8.25, 7.95 | 23; 18 and 19; 16 |
| New; 4 | 1,800 | 1,793 | 95.6 | 7.96 | 27; 24 |
| New; 6 | 1,800 | 1,796 | 91.2 | 8.31 | 19; 18 |
| New; 8 | 1,800 | 1,791 | 93.7 | 8.23 | 28; 25 |
| New; 6, sleep of 200 µs, huge pages on storage nodes | 1,800 | 1,793 | 100.0 | 7.61 | 19; 18 |
| New; 6, sleep of 400 µs | 1,800 | 1,794 | 105.8 | 7.15 | 19; 17 |
| New; 6 | 2,500 | 1,870 | 95.5 | 8.21 | 34; 30 |
| New; 8 | 2,500 | 2,147 | 102.6 | 7.66 | 31; 28 |
| New; 8, sleep of 200 µs | 2,500 | 2,132 | 100.0 | 7.90 | 31; 28 |

**Whole runs show no gain in CPU.** They follow the host: it delayed the VM's CPUs by 2 s in the two rows with 100 and more at 1,800 jobs/s, and by 65 s in the three above them. The load generator's own cost
moved with the query node's, whose ratio to it was 5.1 to 5.2 in every new row and 5.3 to 5.4 for add4b200. That agrees with the 4% of the randomized runs.
But in [three alternating runs](../../docs/reference/performance.md#beside-earlier-versions) at 1,500 jobs/s, the release cost as much as 94ad23a. The added threads probably spend that 4% at this rate.

## What is left

The node is over 3 ms above its budget, and no function exceeds 2% by itself. Part of the plan was to rebuild it from a minimal node. Only the HTTP server was rebuilt, and it shows that hyper
explains at most 0.3 ms. Commit 2b353fa, which cost 6.9 ms at full length, was not timed again, so the regression since then was not separated from warm-up. The features added since then
have these shares of a profile: the session list 1.5%, erasing free space 0.7%, identifying a connection's owner 0.4% and the audit queue 0.5%.
