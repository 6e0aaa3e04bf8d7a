# Where SQL runs on a query node

## Problem

A query node cost 9 ms per branch job, and its profile was flat. SQL ran in slices of 1 ms on the threads that also served sockets, so each
step of a request could wait behind a slice: reading it, sending its lookup, receiving the answer, each page read, and writing the response.
Isolation rested on a list of twelve functions that may run long without yielding, on tag bits that recorded whether a schema names one, and on
size thresholds. A built-in that the list lacked held up every tenant for as long as it ran.

## Method

Unless a row says otherwise, two clusters with one query node each ran side by side for 10 s, on 700 MB, on 20 cores of a VM whose other cores
were busy with builds. CPU per job then repeats to about 2%. Latencies there were several times those of an idle VM, because a runnable thread
waited 200 to 800 µs for a core, so only their ratio means anything. Each comparison is one run.

## What was kept

| Change | Gain by itself |
|---|---|
| SQL has its own threads and one fair queue. The prototype, at 500 jobs/s, with three threads for connections against seven shared ones | Query CPU 9.58 to 9.06 ms. Read p99 78 to 43 ms, migration p99 245 to 91 ms |
| The same with the monitor, at 420 jobs/s, against eight shared threads | 9.90 to 9.82 ms, which is no gain: context switches rose from 14 to 31 a job. Read p99 36 to 29 ms |
| A request of up to 4 KiB is decoded, and its lookup sent, on the thread that read it. Columns are stored inline, SQLite has no column metadata, a connection caches 1,024 statements, and the thread cache holds blocks of up to 16 KiB | Timed together: 10.00 to 9.55 ms, and 2,204 to 1,959 allocations. The second binary also had the cheaper load generator |
| A connection frees its pages when it becomes idle | 9.59 to 9.25 ms, with four clusters at once. Page reads from the node's cache rose from 155 to 181 a job |
| A separate task waits for a connection's cancellation tokens | They were 1.2% of the profile. Not timed |

Keeping the pager's cache had looked like a gain, and [was built on purpose](request-path.md#what-was-kept). But a connection serves many forks, so its
next snapshot nearly always discarded those pages, when freeing them missed the CPU's cache for every block.

A thread wakes when more than four tasks wait for each one that is awake, and the monitor wakes one more each millisecond while any task waits.
The number of running threads therefore follows the load, which Tokio's does not.

## Preemption instead of a list

The monitor exists anyway, so it also looks for a poll that has outlasted its slice. After two more slices of that thread's CPU time, it lowers the thread's
priority and starts another in its place. The kernel then preempts the call, whatever it is. The list, the tag bits, the classification of imported
schemas and three size thresholds are deleted.

| Decision | Reason |
|---|---|
| CPU time, not wall time | On a saturated machine a preempted thread would look stuck, and its tenant would lose its priority just when the node is busiest |
| While a tenant has such a thread, all of its tasks run in the background | Otherwise each of its calls would occupy a foreground thread for 4 ms |
| Each further thread of a tenant gets the next nice value, and 64 are the limit | Together they have about the weight of one foreground thread. The former limit, one more than the cores, would now also stop the tenant's short queries |
| A temporary file still moves its task to the background explicitly | A thread that waits for the disk uses no CPU time |
| A task stays in the foreground for 10 ms instead of 4 | Slices no longer delay sockets, and long migrations had starved in the background on saturated nodes |

The two tests of fairness between long statements had reached the background through `LIKE`. Without that, a tenant with 500 statements got most
of the rows for the first 5 s, because each statement has its own 10 ms in the foreground. The tests now spin until they are in the background.
That advantage of many new statements over one old one is real, and only the CPU quota bounds it.

## What did not help

| Change | Result |
|---|---|
| Two threads for connections instead of three, with a queue of eight tasks per SQL thread | The node collapsed at 500 jobs/s |
| A queue of 12 or 16 tasks per thread before the next one wakes | Idle VM at 1,600 jobs/s: 7.71 against 7.83 and 7.85 ms, with 17 context switches against 18 and 22. Busy VM: 10.85 against 10.70 |
| The arena only for the schema, the thread cache for statements, and one spare coroutine stack per thread | -1.4% and -1.7% on the busy VM. Together on the idle VM, twice: 7.76 and 7.92 against 7.83 and 7.85 ms |
| Plain instead of vectored writes for responses | Not run. hyper would copy a whole response, and keep that buffer for the life of the connection |
| `xFetch` instead of copying pages | Not built. It could save about 3%, but on a corrupt page SQLite may read past the end, into another tenant's memory |

## The rules in 0.2.0

| Work | Runs |
|---|---|
| The first 10 ms of a request's CPU time, and the first millisecond after each wait for I/O | On foreground threads, in slices of 1 ms, ordered by each tenant's use |
| Longer work, and a request that has used a temporary file | On background threads, which have a low priority, in slices of 4 ms and in the same order |

About 4 ms after a call that cannot be interrupted begins, its thread gets a low priority and another thread replaces it.

## What is left

Counts per job on the standard data, before the statement cache grew:

| Work | Count | Share of the query node |
|---|---|---|
| Statements; those compiled for a new schema; those compiled for a known one | 39; 11; 9 | 9% for compiling |
| Connections opened; schemas parsed | 0.8; about 1.1 | 8% |
| Pages read from the node's cache | 155 | 7% |
| Storage reads | 20 | About 12% |
| HTTP requests | 33 | 10% in the kernel, and 8% in hyper and JSON |

A migration gives its fork a schema of its own, so every later statement is compiled again, and the node of the last read parses the schema a third time.
Running such statements on a connection with the parent's schema would save about 4%. It needs proof that no view, trigger or foreign key
connects them to the changed tables, and was not built.

The client is still written with futures, and a job makes 1,900 allocations. A read does not start before its lookup returns: that now takes 1.3 ms at
1,500 jobs/s, and only the storage reads could overlap it.
