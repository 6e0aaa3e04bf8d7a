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
| An HTTP connection that wakes itself is polled again at once | Not visible in the profile |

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
| Three Tokio threads | 3.40, 3.46 | 4.5, 4.8 | 23, 30 | Misses the latency limit |
| Two | 2.50, 2.52 for each offered job | 4.2 | 45, 49 | Saturated: 12% of the jobs were refused |
| Code and constants copied into anonymous huge pages | 3.84 to 3.94 | 4.5, 4.6 | 13 to 25 | No gain |
| Each query node pinned to nine cores, and all other processes to the rest | 3.69 to 3.73 | 4.2 | 13 to 17 | 7%, but only where nodes share a machine, and a node could no longer use idle cores |
| The same, with separate cores for Tokio and SQL threads | 3.80 to 3.93 | 4.2, 4.5 | 13 to 17 | Worse than the row above |
