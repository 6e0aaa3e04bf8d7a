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
`--delay-wakeups`, which is off by default. The option sleeps only while each thread has 8 pending requests and 2,000 a second. That version was not timed on the quiet VM.
Side by side on the busy one, where both clusters were overloaded and failed over half of their jobs, it cost 11.4 against 13.0 ms per completed job.

[A later measurement](lean-request-path.md#where-the-polls-run) of the option on a quiet VM confirms 13% of the query node, at a p99 that is up to 9 ms higher.

## What is left

Even the best row is 2.5 ms over the budget, and no function exceeds 2% by itself. The load generator, which has its own small HTTP client, handles the same 33 requests in
1.5 ms, where the node's sockets, hyper, Hrana and REST take 2.6. A server of that kind is the largest item that has not been tried.
