# A leaner SQLite request path

## Problem

A branch job costs the query nodes about 9 ms. A throwaway prototype (`event-loops.patch`) cut that from 9.4 to 6.0 ms with a "lean path": a cached token,
one call for each statement, and no stream, session, monitor entry, lease or timer. The plan was to get that gain in the product's only path, by creating each
of those objects at its first use.

**The changes gained 4%, not 36%,** and a longer queue before a SQL thread wakes gained about 6% more. The objects were not the cost. More of it lies in which thread runs a request, and in how many requests a thread finds when it wakes.

## Method

- **Quiet:** an idle 32-vCPU VM and the plain release build. `bench branch-jobs --follow-urls --rate 1500 --duration 6 --warm-up 3 --lifetime-scale 0.1 --tenants 100 --data-megabytes 600`,
  in three alternating rounds. The old build is 0628af84. The host delayed the VM's CPUs by 38, 0.5 and 1.6 s during its three runs of 28 s, and by 8 to 15 s during each of the new build's rounds of 140 s.
- **Profile:** `perf` with call graphs on one query node of a busy VM. A figure is the share of the node's samples whose stack contains the part. The VM has no hardware counters.
  CPU time per job was useless there: one binary cost 14 to 41 ms.

Only the profile separates the changes from each other. It has 18,000 samples for each build, so a difference under 0.3 points is noise.

## Where the time goes

The old release build at 335 jobs/s, in 41,000 samples. The rows overlap where they say so.

| Work | Share |
|---|---|
| SQLite runs statements, with the VFS and the page cache | 13.5% |
| SQLite compiles statements; parses schemas; opens and closes connections | 6.5%; 5.3%; 1.1% |
| The kernel, in all rows | 18% |
| Of that: writing responses; sleeping and waking threads | 5.1%; 5% |
| RPC connections and batches of lookups, with their system calls | 10% |
| Storage reads, without their sockets; encoding and sending commits | 6.5%; 3% |
| The allocator; copying memory, in all rows | 7.3%; 5.6% |
| Decoding JSON | 1.8% |
| REST, with the audit log | 3.5% |
| Token checks | 2.2% |
| Quotas and limiters | 1.5% |
| The session list and statement metrics | 1.4% |
| Timers, hyper's included | 0.7% |
| Cancellation tokens | 0.5% |
| Registering snapshots for leases | 0.2% |

The last seven rows are all the objects and checks that the plan named, and add up to 10%. We should have made this table before we planned.

## What was kept

| Change | Share before and after, without LTO |
|---|---|
| An interrupt is an atomic flag, and a task's cancellation is a flag of its owner | 1.3% to 0.3% |
| One context for each token: a request searches one map instead of about ten | 2.3% to 1.5% |
| The session list is a slab, and a session gets its ID when it is first listed | 1.4% to 0.9% |
| A small body is copied, so that hyper's 8 KiB buffer is freed on its own thread | 1.5% to 1.1% |
| A missing page is searched once, and read without the lists of a multi-page read | 8.6% to 8.3%, which is within the noise |
| A statement is one coroutine call that also encodes its rows | No visible change. The job's results are short, and long ones were not timed |
| An audit event has a task only if it is delivered | At most 0.2 points; see below |
| The stream's decisions are a state machine without I/O | None expected |

| Quiet | Old | New |
|---|---|---|
| Query CPU, ms per job | 9.18, 8.71, 8.96 | 8.60, 8.53, 8.64 |
| Allocations per job on the query nodes | 2,381 to 2,421 | 2,201 to 2,206 |
| One branch, 128 clients over HTTP, commits/s | 15,747, 17,503, 16,035 | 16,350, 16,112, 16,249 |
| The same over WebSocket | 14,857, 15,959, 14,887 | 14,730, 14,797, 15,716 |
| One client's commit over HTTP, p50 in ms | 1.56, 1.27, 1.48 | 1.47, 1.60, 1.49 |
| The same over WebSocket | 1.38, 1.25, 1.39 | 1.55, 1.49, 1.52 |

The last four rows are `bench hot-branch --clients 1,128 --duration 1 --query-nodes 1`. The last one is worse in every round, but runs of 4 s on a second quiet VM did not repeat that:
over WebSocket 1.29, 1.30 and 1.30 ms for the old build and 1.27, 1.23 and 1.21 for the new, and over HTTP 1.41, 1.33, 1.30 and 1.37, 1.39, 1.26.

The token context caches no decision. The prototype trusted a token for 2 s. Here each use compares the keys' lease and version, the expiry and the age of the revocation check,
which costs three clock reads and needs no invalidation.

Visitors kept their asynchronous interface. Their future is polled once inside the call, and only one that waits suspends it, so a cursor and a pipeline share the code.
A new test showed that a panic in a visitor then aborted the process, because `corosensei` was built without unwinding. It now has that feature.

## Where the polls run

Quiet, on the new build with the temporary switches of [lean-request-path.patch](lean-request-path.patch), which applies to a749b14f. `X_INLINE`, `X_POOL`, `X_TICK`, `X_THREADS` and `X_QUEUE` select the variants. Each node has ten SQL threads and, by default, four Tokio threads.

| Variant | Query, ms | Storage and log, ms | Context switches | Read p50, ms | First row p99, ms |
|---|---|---|---|---|---|
| Default | 8.60, 8.53, 8.64 | 2.8 to 2.9 | 25 to 28 | 2.7 to 3.5 | 20, 18, 15 |
| `--delay-wakeups` | 7.49, 7.67, 7.47 | 2.6 | 13 to 14 | 4.9 to 5.2 | 19, 23, 24 |
| A small request runs to its end on seven Tokio threads | 7.88, 7.74, 7.70 | 2.7 | 11 to 12 | 3.0 to 3.7 | 17, 124, 17 |
| The same, and a thread sleeps for the rest of 1 ms before it parks | 7.15, 7.28, 7.27 | 2.3 to 2.4 | 5 | 5.0 to 5.3 | 20, 20, 21 |
| The SQL threads also poll the HTTP connections; two Tokio threads | 8.95, 9.09, 9.17 | 3.0 | 29 to 32 | 3.0 to 3.1 | 17, 20, 17 |
| The same with one Tokio thread, and 16 queued tasks for each awake thread | 7.48, 8.43, 8.05 | 2.9 to 3.1 | 12 to 13 | 3.5 to 4.2 | 19, 20, 25 |

- **`--delay-wakeups` stays, and stays off.** It saves 13% of the query node, but adds 2 ms to a typical read, and missed the 20 ms limit in two of three rounds. Ticks should replace it.
- **Running a request on its connection's thread saves 10%** at nearly the same typical latency. It was not built, because Tokio's shared runtime cannot isolate it. The monitor replaces a thread that does not
  yield and lowers its priority for good, which works for no worker of that runtime, and its queues know no tenants. The p99 of 124 ms may be such a call; it was not examined.
  It needs runtimes that another thread can take over, as in [24cdfc81](query-event-loops.md).
- **Moving connections to the SQL threads** would have kept that isolation, and gains nothing. The wake-up only moves to the start of the request.

## Milder delays, and fewer threads for log and storage

The same method on the second VM. Its host delayed the CPUs by 50, 5 and 16 s in the three rounds of 122 s. `Y_THREADS` and `Y_TICK` of the patch apply to log and storage nodes.

| Variant | Query, ms | Storage and log, ms | Read p50, ms | First row p99, ms |
|---|---|---|---|---|
| Four queued tasks for each awake SQL thread wake another | 8.92, 8.78, 8.56 | 2.77, 2.98, 2.97 | 6.6, 3.0, 2.7 | 35, 16, 19 |
| **Sixteen do** | 8.04, 8.07, 8.42 | 2.95, 2.97, 3.09 | 2.7, 2.7, 3.1 | 16, 15, 18 |
| A query node's Tokio threads sleep for the rest of 300 µs before they park | 8.16, 8.30, 8.45 | 2.82, 2.80, 2.86 | 3.3, 3.4, 3.8 | 17, 17, 20 |
| Those of log and storage nodes do | 8.88, 8.75, 8.75 | 2.88, 2.93, 2.90 | 4.3, 3.0, 3.4 | 25, 19, 19 |
| Log and storage nodes have one thread instead of two | 8.36, 8.61, 8.65 | 2.25, 2.34, 2.35 | 2.5, 2.9, 3.0 | 18, 20, 24 |

The queue of 16 saves about 6% of the query node at no visible latency, and was half of `--delay-wakeups`. It is now the only setting, so that option gains about 8% instead of 13% (7.5 against 8.1 ms, on different VMs).
An idle pool still wakes at once, and the monitor still wakes a thread each millisecond while a task waits. `noisy-neighbor` and `hot-branch` were not timed with it.

One thread saves log and storage nodes 0.6 ms, and a sleep before parking saves nothing. So their number of threads must really follow the load, which Tokio's cannot. That was not built.

## What was not kept

| Idea | Reason |
|---|---|
| Clear a discarded audit slot up to 10 ms late, so that the next event overwrites it | It was built, and is in the figures above. With the removed task it gained 0.2 points at 100 jobs/s. A model tester killed the node after a throwaway's deletion, and got a false `outcome_unknown` event in both tries |
| Delete a throwaway without an audit slot | It saves 1% to 2%. The catalog would need a condition whose failure stores no outcome for the idempotency key. Otherwise only clients without a key would gain |
| List a session only after it has run for some time | A statement that waits for a lock is not polled, so another task must be able to list it. That needs a registration, which costs as much as the slab |
| No timer for the token of a short request; no registration of a short snapshot | At most 0.3% and 0.2%. An event loop can replace both with a scan of its own old requests |
| Commit a new fork's first write on its known head | It saves one of a job's roughly 25 lookups |
| Forks and deletions bypass the router | About 1%, for a second implementation of both handlers |

## What stands in the way

The best variant costs 7.2 ms, and the prototype 5.2. The prototype also had its own HTTP server instead of hyper, one outbox for the node, only as many loops as the load needs,
page reads without their hedging state, reused schemas, and none of the limits. Its step from 9.4 to 6.0 ms also took the SQL off the pools, so that figure never measured the objects alone.

With the storage and log nodes, the best variant is 9.6 ms, or 104 jobs per core-second. The target of 135 needs 7.4 ms. So loops and ticks alone do not reach it. The largest remaining parts are
RPC and storage reads (16%), compiling and parsing (13%), and the allocator (7%).
