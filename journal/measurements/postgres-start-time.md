# The cost of starting a PostgreSQL instance

## Problem

Every branch job starts one instance, and at 150 jobs a second about 2,500 are alive. So the CPU of a start bounds the rate, and the
private memory of an idle instance bounds the count. All figures here are from a development build on a 32-core virtual machine with a
load average of 55 to 80. Page faults and memory are reliable there; times are about 1.5 times those of the idle machine.

## Settings

PostgreSQL 15 on tmpfs, pinned to one core, without Pagefork: crash recovery with no WAL to replay, one connection, one query, SIGKILL.
Medians of 15 interleaved runs. Each row changes one thing in the second row.

| Settings | CPU ms | Page faults | Anonymous and shared memory, MiB |
|---|---|---|---|
| Defaults, with `recovery_init_sync_method=syncfs` | 75 | 5,907 | 16.9 |
| `assets/postgresql.conf`, 128 MB of buffers | 70 | 5,563 | 16.1 |
| `shared_buffers=32MB` (**chosen** for unprotected branches) | 64 | 4,319 | 11.2 |
| `shared_buffers=16MB` | 62 | 4,062 | 10.4 |
| `wal_buffers=512kB` | 64 | 4,918 | 12.6 |
| `max_connections=25` | 66 | 4,951 | 13.8 |
| `autovacuum=off` | 67 | 5,306 | 15.6 |
| `max_pred_locks_per_transaction=10` | 69 | 5,229 | 14.9 |
| `track_activity_query_size=256` | 64 | 5,536 | 16.0 |
| 16 MB, no autovacuum and 10 predicate locks together | 54 | 3,486 | 8.6 |

The `track_activity_query_size` row changes nothing else that was counted, so it shows the noise of the CPU column: about 6 ms.

Most of what smaller buffers save is the WAL buffers, which are 1/32 of them and are zeroed at the start. I had expected the buffer
descriptors. The kernel caches the volume's files, so small buffers cost a branch little. The other rows were rejected because they change
what works: a parallel test runner needs the connections, serializable tests need the locks, and a long-lived branch needs autovacuum.

## Where the rest goes

A profile of the instances at 59 forks a second, with 128 MB of buffers: 76% in the kernel. Page faults take 30%, sending FUSE requests 13%,
the dynamic loader's own code 9%, `fork` 7%. PostgreSQL's own code takes 7%, and the spawner's 0.1%.

| Option | Verdict |
|---|---|
| Detect readiness from the server's log line, and its exit from a pidfd | **Chosen.** No polling and no `pg_ctl` |
| Prepare namespaces ahead, eight at a time | **Chosen.** A start then joins its cgroups, binds its volume and executes. Its gain alone was not measured |
| Execute `postgres` ahead and hold it before `main` | Reasoned only: it hides the loader's time but saves no CPU, and CPU is the limit |
| Fork postmasters from one process that has already been loaded | Reasoned only: it would save the loader and OpenSSL's initialization, 15 to 25%. It needs the sandbox code inside a preloaded library, and tenants would share one address space layout. Not built |
| Keep started servers and swap their data directory | Impossible on a stock server: shared memory holds the control file |

Creating the namespaces takes 1.4% of a start's CPU, the instance's cgroup 0.3%, and binding its volume less than 0.1%.

## Many instances

One query node, six clients, each fork kept open with one session after one query:

| Instances | Memory of their cgroup | Node's descriptors | Cores while idle: instances, query node, log nodes | All stopped after the tenant's deletion |
|---|---|---|---|---|
| 1,000 | 15.7 MiB each | 5,071 | 0.04, 0.11, 0.30 | 2.0 s |

Starting them took 63 ms of CPU each in the instances and 23 ms in the query node. In a second run to 1,500, the median time from fork to
first row stayed between 73 and 100 ms up to 1,100 instances, then rose to 145 ms. I suspected a cost that grows with the number of
namespaces or cgroups. The profile shows neither: 28% was the kernel clearing newly allocated pages, probably memory that this virtual
machine had not touched before. The load average also doubled during that run.

## Tenant creation

A tenant is created by `initdb` in a sandbox on its own volume, in about 2 s. A cached template would be faster, but it is a second path,
and creation is not part of the job.
