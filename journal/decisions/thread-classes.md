# Two classes of threads, and as few latency threads as the load needs

## Problem

The fair queues decide only when bulk work starts. After that it competed as an equal in three queues that know no tenants: the runtime's, the kernel's and
the disk's. Beside twenty busy tenants, a quiet page read had a p99 of 27 to 86 ms, against a limit of 20.

Separately, a second Tokio worker cost log and storage nodes 0.6 ms of a SQLite job. Tokio wakes it whenever two tasks are ready.

## Classes

Each node has a second runtime, whose workers and blocking threads have the nice value 10 and the policy `SCHED_BATCH`. A task's own tasks and blocking jobs stay
on its runtime, so only the roots of bulk work name the class. A bulk client marks its connection with an empty first frame, and the server moves the
connection and its socket to its own bulk runtime. Latency threads have a time slice of 0.1 ms.

200 quiet tenants read 600 pages a second beside twenty tenants that scan and insert. Each storage node has one core and the query node two, and the data
is on a tmpfs. Each row is one run of a release build without LTO, and the host took 26 s from the 32-core VM during the four.

| Variant | Quiet p50, p90, p99, ms | The busy tenants' MB |
|---|---|---|
| Before | 4.2, 13.8, 43.8 | 8,064 |
| Bulk threads | 1.2, 4.7, 14.6 | 6,624 |
| **Bulk threads, and the short slice** | 0.8, 2.4, **5.4** | 6,920 |
| The same with `SCHED_IDLE` for bulk threads | 0.5, 1.2, 4.1 | 5,584 |

`SCHED_IDLE` has a weight of 3 against 1,024, so any other program on the machine would stop the flushes. A nice value of 10 leaves them a tenth.

The log's deliveries stay in the latency class, because a read may wait for them.

## Bytes in flight

The direct I/O of all bulk threads shares 512 KiB, and a larger blocking transfer is divided. The limit is in `platform`, below every caller, so
the simulator does not model it. It is per process: nodes that share a disk each have their own.

**It has shown no gain.** With a limit of 8 MiB, the quiet p99 was 3.8 ms in `bulk-load` and 5.3 in `many-tenants`, against 4.2 and 4.5 in the longer run below.
The storage node's slots already bounded most transfers, and that disk is fast. The limit costs a cold scan nothing, and a slower disk was not tried.

## `bench noisy-neighbor`

One run for each engine on an idle 32-core VM, with the plain release build of all changes here. SQLite ran with `--phase-seconds 15 --calibration-seconds 4`. PostgreSQL ran with
`--phase-seconds 10 --calibration-seconds 4 --quiet-tenants 500 --connections 16 --load-megabytes 500 --scan-megabytes 300`. The host delayed the VM's CPUs by 7.3 and 0.7 s.

| Phase | SQLite: p99 page read (worst tenant), ms | Use of the quota | PostgreSQL | Use of the quota |
|---|---|---|---|---|
| `none` | 6.4 (19.8) | | 3.8 (7.7) | |
| `branch-storm` | 2.0 (7.8) | 100% | **30.0 (48.9)** | 85% |
| `scan-flood` | 1.7 (8.4) | 99% | 3.0 (7.7) | 101% |
| `runaway-queries` | 1.1 (4.2) | 100% | 1.6 (6.1) | 97% |
| `bulk-load` | 4.2 (10.4) | 95% | 3.6 (6.0) | 100% |
| `all` | 4.7 (13.4) | 49% for the load, and 100% for the others | 6.6 (9.8) | 85% to 101% |
| `drain` | 1.6 (12.0) | | 2.8 (5.6) | |
| `many-tenants` | 4.5 (13.1) | | 8.3 (12.2) | |
| `overload` | 4.7 (12.5) | | 4.5 (10.8) | |

SQLite's `none` followed the calibration's load, and the storage nodes reported 21 congestions in it. **PostgreSQL's `branch-storm` misses the 20 ms.** Its median was 0.4 ms and no role
was busy. The storage nodes reported six congestions, which are slow disk reads, and the commits' p99 was 62 ms. That points to stalls of the disk that all nodes share, but no trace
confirms it. The same storm in `all` had 6.6 ms.

## The number of latency threads

| Option | Why, or why not |
|---|---|
| Block surplus workers in Tokio's park hook | A worker still counts as searching there, so Tokio would wake no other worker for a task from another thread |
| Block them in a task | The worker's LIFO slot and its deferred wakers cannot be stolen, and a connection yields before each write |
| One event loop for each thread, with connections packed onto them | Fits a storage node, but a log node's tasks are not divided by connection |
| **Runtimes of 1, 2, 4 and more workers, of which one is active** | Uses only Tokio's documented interface. An idle runtime costs its stacks |

A long-lived task is wrapped in `follow_load`, which compares one atomic at each poll and otherwise spawns the task again on the active runtime. Sockets and the
disk's eventfd register again there. Short tasks start wherever their parent runs.

At 216 jobs/s on eight cores that all roles share, one run each of a build without LTO, with `--worker-threads 2`:

| Variant | Storage, ms and context switches per job | Log |
|---|---|---|
| Before | 4.79, 39 | 7.22, 62 |
| Classes, two workers | 4.83, 42 | 7.62, 74 |
| The same without the short slice | 5.18, 37 | 5.90, 40 |
| **Classes, and workers that follow the load** | 4.27, 21 | 7.01, 48 |
| The same without the short slice | 4.18, 23 | 6.15, 44 |
| With the short slice and huge pages | 3.61, 23 | 7.74, 69 |

On shared cores the short slice costs the log about a sixth. It runs sooner, and so finds smaller batches.

On the idle 32-core VM, with the plain release build, 100 tenants, 600 MB and trials of 6 s, in alternating order. The host delayed its CPUs by 18 s in 151 s.

| Variant | Jobs/s | Storage, ms | Its context switches | Log, ms | p99 first row, ms |
|---|---|---|---|---|---|
| Two workers | 1,500 | 1.75, 1.83 | 13, 14 | 1.17, 1.17 | 16, 15 |
| **Workers follow the load** | 1,500 | 1.29, 1.48 | 4, 8 | 1.11, 1.05 | 19, 15 |
| The same without the short slice | 1,500 | 1.37, 1.40 | 6, 6 | 1.03, 1.09 | 16, 15 |
| Two workers | 2,000 | 1.42 | 8 | 1.01 | 21 |
| Workers follow the load | 2,000 | 1.32 | 6 | 0.94 | 23 |

The gain is 0.5 ms a job at 1,500 jobs/s, and shrinks as the load needs the second worker. With idle cores, the short slice costs nothing visible.

## Where a storage node's time goes

`perf` with call graphs on all three nodes, with one latency thread each, on eight shared cores. The rows overlap where they say so.

| Work | SQLite, 216 jobs/s | PostgreSQL, 15 jobs/s |
|---|---|---|
| CPU per job | 3.7 ms | 19 ms |
| Messages and context switches per job | 28, 19 | 88, 126 |
| Finding and encoding pages | 22% | 11% |
| `epoll_wait`, with the sleep and wake-up | 12% | 11% |
| Reading and decrypting requests | 9% | 10% |
| Submitting disk reads | 6% | 2% |
| Applying records | 3.5% | 2% |
| Bulk threads | 7% | 22% |
| The memory monitor, which now reads one file of `/proc` instead of three | 1% | 3.4% |

Most of the rest is socket writes and the runtime. **Neither cost was halved.** No function above has more than 4% of its own, and at these rates nearly every
message wakes a thread. The cost follows the number of messages, which the query nodes and the log decide.

## PostgreSQL's CPU weight

All instances of a node have 64 CPU shares, a sixteenth of the default, so a busy machine starves them. We expected the short slice to make the default weight harmless.
**It did not, and the weight is unchanged.**

| Shares | Quiet p99 page read (worst tenant) in `runaway-queries`, ms | In `all` |
|---|---|---|
| 64, from the table above | 1.6 (6.1) | 6.6 (9.8) |
| 1,024 | 3.3 (7.0) | 17.2 (46.7) |
| 660, with the whole cluster in a cgroup of its own | 2.1 (6.4) | 6.2 (15.6) |
| 1,024, with a query node of two cores on a busy VM | Quiet requests timed out | The same |

The third row shows the cause. These machines have cgroup v1 and run the nodes in the root cgroup, where the kernel's autogroup gives a whole session 1,024 shares. A query node's
latency thread then has a small part of that, whatever its nice value. In any other cgroup each thread has 1,024, and 660 is the weight of one bulk thread for each of the node's six cores.

The fix is to move the node's threads and its instances into one cgroup, and to give the instances the weight of bulk threads inside it. It was not built, because the outer weight has no
safe default. With 1,024, each query node of a test suite outweighs all log and storage nodes of the session together, and yet a node in a container is weaker than one compiler process. On
cgroup v2, the node and its instances already share a parent, so only the node's own SQLite tenants can starve the instances.

## The rules in 0.2.0

The kernel's run queue and the disk's queue know no tenants, so log, storage and query nodes have two classes of threads.

| Class | Work | Kernel | Disk |
|---|---|---|---|
| `latency` | Lookups, commits, their delivery, and reads of up to 16 pages | A time slice of 0.1 ms. From Linux 6.12 on, that lets it preempt other threads | No limit |
| `bulk` | Larger reads, staged chunks, flushes, compaction, collection, repairs, backups, lists and the log's snapshots, with their connections | The node's nice value plus 10 | 512 KiB in flight for the whole node |

A log or storage node starts with one active latency thread. It doubles them when they are 85% busy for 50 ms, up to `--worker-threads`,
and halves them when fewer would have sufficed for 0.5 s.

A PostgreSQL session that wakes its query node 1,000 times a second moves to a *polling thread*, which spins for 2 ms after each request and serves up to 12 sessions of any tenants.
Spinning can use a quarter of a query node's cores, at most eight, and cores on the two log nodes that answer those threads. It is charged to no tenant.
A thread that gets less than 75% of a core stops spinning for 200 ms.
