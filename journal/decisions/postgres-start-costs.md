# What limits the rate of PostgreSQL starts

## Problem

With [zygotes](postgres-zygotes.md) and the [page index](postgres-data-path.md), the branch job kept its limits at 60 jobs/s and collapsed at 200, where jobs that had
begun failed. The target is 200 jobs/s at 10 per core-second on the standard data set, which had never been loaded.

## Profile

One run of `bench branch-jobs --engine postgres --postgres-version 15 --trial-rates 50,100 --trial-duration 30 --rate 150` on a VM with 32 AMD EPYC vCPUs. The build
had no LTO, and had the first four changes below. The vCPUs waited for their host for 298 of 6,752 s, so the latencies are pessimistic.

The standard data set loaded in 393 s and has 10,953 MB. At 50 jobs/s the p99 first row took 284 ms and the p99 commit 37 ms. At 100 jobs/s they took 8.4 s and 797 ms,
and 42 jobs failed. The run was ended before its report. These are the shares of all CPU samples during 4 s at 100 jobs/s:

| Work | Share |
|---|---|
| Idle, although starts were queued | 21% |
| Instances: PostgreSQL's own code | 10% |
| Instances: `preadv` and `openat`, mostly FUSE requests | 8% |
| Instances: `fork` and `exit` | 8% |
| Instances: page faults | 5% |
| Instances: other system calls and interrupts | 14% |
| Query nodes: FUSE threads | 7% |
| Query nodes: writing page indexes | 3% |
| Query nodes: the rest | 12% |
| Storage and log nodes | 8% |
| Kernel workers that remove cgroups and namespaces, or wait for RCU | 4% |

Three things are serialized. The removal of a memory cgroup visits every file system's lists while it holds `cgroup_mutex`, which each start needs, and each instance
has file systems of its own. That work took half of a core, at 3,200 cgroups. All FUSE requests of a node pass one spinlock, which had 4% of the samples. And `setsid`
creates a scheduling group for each process.

The standard job also has more starts than the scaled one. By its distribution of lifetimes, a third of the forks stop before their last read, and start again.
Most of its 3,100 parents are used so rarely that they stop too.

## Changes

| Change | Reason |
|---|---|
| No checkpoint after a short recovery | In one trace it made 48 writes and 9 syncs, and committed WAL, before the first row |
| Direct reads, and index entries for every recently opened file | A lookup costs as much as a read |
| Recovery lists no directory that the node has found empty. `pg_internal.init` is written with one request | Recovery listed each database three times |
| The clone is prepared while the node takes ownership and builds the index | It has the effect of starting clones ahead, without idle processes |
| A tenant reuses memory cgroups. `setsid` only creates a process group. The first dynamic shared memory segment is sparse | The profile above |
| Forks are refused during a backlog of starts | [Admission](overload-admission.md) measured only SQLite reads |

Two rules relied on the checkpoint: a copied sequence's `log_cnt` is reset without WAL, and a `file_copy` must not be replayed from a partly newer state. Logging the reset
would not cover the WAL of earlier releases. So the library watches the replayed records, and keeps the checkpoint after any copy. It withdraws the request through
the checkpointer's private structure, and only if that has exactly the expected values. An independent test ran 1,715 recoveries on versions 15 and 18, in chains about
400 deep with kills and random DDL, and found no difference.

## Measurements

FUSE requests per job, from the tracepoint `fuse:fuse_request_send`, in one run each of `--tenants 1 --depth 3 --data-megabytes 60 --lifetime-scale 0.2 --rate 4`:

| | All | `READ` | `LOOKUP` | `WRITE` | Directories | `GETATTR` | `FSYNC` |
|---|---|---|---|---|---|---|---|
| add4b200 | 798 | 269 | 201 | 122 | 146 | 33 | 18 |
| With the first four changes | 329 | 183 | 73 | 31 | 11 | 13 | 11 |

Milliseconds of CPU per job with the same options at `--rate 5`, with the seeds 1 to 3. Both builds ran at the same time on a saturated machine, without LTO.
With the third seed, 5 and 2 jobs outlived their TTL of 12 s.

| | Instances | Query nodes | Median first row, ms |
|---|---|---|---|
| add4b200 | 82, 102, 101 | 68, 85, 75 | 210, 633, 1,464 |
| With all changes | 74, 91, 91 | 62, 77, 68 | 165, 408, 783 |

Removing 59% of the requests saved only 10% of the CPU, which is far less than expected.

### The gain of each change

Temporary switches turned one change off at a time. The six variants ran at the same time for 25 s, with the same options and seeds.

| Turned off | Instances, ms per job | Query nodes | Median first row, ms |
|---|---|---|---|
| Nothing | 72, 72, 83 | 58, 59, 59 | 81, 50, 171 |
| The omission of the checkpoint | 78, 76, 84 | 62, 65, 63 | 106, 59, 188 |
| Direct reads | 78, 76, 86 | 63, 63, 63 | 73, 48, 142 |
| Empty directories, and the buffer for `pg_internal.init` | 75, 73, 83 | 63, 62, 62 | 78, 56, 173 |
| Creating the clone while the volume is attached | 73, 73, 83 | 59, 61, 60 | 88, 52, 174 |
| The reuse of cgroups | 73, 73, 83 | 59, 60, 60 | 83, 52, 163 |

Direct reads save about 9 ms of CPU, but the first row was later with them in all three runs. The first guess was that they disable recovery's prefetch. Restoring that gained
nothing, so the cause is unknown. The reuse of cgroups can matter only with thousands of instances, where it was not measured alone. Neither were `setsid` and the sparse segment.

Index thresholds of 2 and 6 of 16 instances, and a checkpoint of the parent after 3 KiB instead of 8, gained nothing beyond the noise.

### Overload

Three alternating runs of `--tenants 6 --depth 3 --data-megabytes 40 --lifetime-scale 0.3 --warm-up 5 --duration 15 --rate 60`, on six cores of a busy machine:

| | Verified jobs per second | Refused jobs | Failed after their admission | Median first row, s |
|---|---|---|---|---|
| add4b200 | 4.5, 5.8, 9.4 | 0, 0, 0 | 755, 752, 661 | 8.8, 8.9, 8.2 |
| With all changes | 39, 26, 35 | 258, 486, 323 | 0, 10, 2 | 0.57, 0.89, 0.61 |

The TTL was 18 s and the longest lifetime 15 s, so a job could fail after a delay of 3 s. The second row has 5.9 to 7.3 jobs per core-second.

### What remains

**The target is missed.** The first four changes were also timed once on the VM of the profile, with 10 tenants and 300 MB at 60 jobs/s: 4.9 jobs per core-second, a median
first row of 69 ms, and p99s of 319 ms for the first row and 60 ms for a commit. [An earlier build](../measurements/batching-and-zygotes.md#postgresql) had 5.2, 77, 106 and 15
with LTO on a quieter host, so that run shows no gain. No single cost dominates the profile. A job still creates five processes and makes about 330 FUSE requests.

## Other checks

`pagefork fault-test --engine postgres --duration 60 --clients 8 --tenants 2 --seed 35` found no violation on version 18 in 6,010 operations and 17 faults.
The regression suite of version 18.6 ran once on a clone and on a local server, both with `createrole_self_grant`. Of its 231 tests, three differed: `opr_sanity` finds
`pagefork_lsn`, `sanity_check` lacks the suppressed warnings of `VACUUM`, and a query of `select_views` without `ORDER BY` returns one row at another position.

## Not built

| Option | Why not |
|---|---|
| Giving a disconnected backend to the next identical login | `DISCARD ALL` keeps a session's random seed and the names of its custom settings, and a waiting backend blocks `DROP DATABASE`. A client that accepts a reused backend has the pooled URL. The prototype saved 8 ms a job |
| Deferring the checkpointer | A `DROP` waits for it when its queue is full, and a shutdown needs it |
| Copying shared memory on demand | It needs a handler of `SIGSEGV` in every process. The image is about 4 MB |
