# What the slowest forks and commits wait for

## Problem

At 1,500 jobs/s on one 32-core machine, the p99 first row exceeded 20 ms. A temporary patch logged every file operation and every application of an entry
over 3 ms, and every first row over 18 ms. A script then computed how much of the slow first rows' time overlapped with each kind of event.

| Event | Longest (ms) | Share of the slow first rows' time, two runs |
|---|---|---|
| A log node applies an entry | 41, 52 | 16%, 27% |
| The last close of a removed snapshot, WAL segment or layer file | 23, 16 | About 4%, 8% |
| A WAL write or sync | 8, 10 | 3%, 8% |
| A snapshot is encoded on a background thread | 216, 261 | 4%, 1% |

With the 8 GB data set on a contended host, a close took up to 119 ms, and discards took 12% of the disk's time.

## Removed files are freed gradually

The kernel frees a file in its last `close`, and with the `discard` mount option that call waits for the device. It ran on the threads that serve requests,
and for a WAL segment under the lock that the WAL writer needs. A separate thread now truncates such a file in steps of 2 MiB, with pauses.
With under 4 GiB of free space, the file is still freed at once.

One binary without LTO ran alternately with the change off and on, with `--rate 1500 --warm-up 10 --duration 25 --lifetime-scale 0.15 --data-megabytes 3000`:

| Figure | Off | On |
|---|---|---|
| p99 first row (ms) | 22.0, 19.5 | 17.2, 16.6 |
| p99 commit (ms) | 18.5, 16.7 | 14.7, 14.0 |
| Closes over 3 ms | 12, 14 | 1, 0 |
| Median first row (ms) | 11.1, 10.5 | 9.6, 9.0 |
| Time for which the VM waited for its host (s) | 10.7, 8.3 | 4.4, 0.9 |

The change cannot explain the lower median, so a part of the lower p99 is probably the quieter host.

## The backlog is trimmed in steps

Storage nodes flush every 15 s, and one `TrimBacklog` command then dropped all records of that time while it held the catalog.
The leader now proposes at most 1,024 records at a time, unless a tenant's backlog is nearly full. Each step uses the current reports.

In one run each on a busy machine, the longest trim took 6.5 ms of CPU at 192 jobs/s before, and 1.3 ms at 290 jobs/s after. Only one other command took over 1 ms.
The effect on the p99 at 1,500 jobs/s was not measured.

## Where a typical request waits

A second patch timed each stage, and read switches from a file. A script changed them every 1.5 s in random order, so all variants of a run share one data set and one host.
Each variant got 7 to 15 s. That compares medians and CPU well, but a p99 depends on which stalls fell into its windows. The runs had the standard data, `--warm-up 15 --lifetime-scale 0.2`, and an idle 32-core VM.

| Median (ms) | 1,500 jobs/s | 1,900 offered |
|---|---|---|
| A commit, at the client | 9.0 | 11.6 |
| Its record, from the query node's queue until the response | 6.5 | 7.4 |
| Of that, on the leader | 4.4 | 4.2 |
| Of that, the entry | 2.5 | 2.4 |
| Of that, the write and sync; the application | 0.5; 0.6 | 0.5; 0.6 |
| A read, at the client | 4.1 | 6.9 |
| Its lookup; of that, on the leader | 2.8; 0.1 | 4.9; 0.2 |
| A page read; of that, on the storage node | 1.2; under 0.1 | 1.8; under 0.1 |

We had suspected the log and the disk. But only the stages inside the query node grow with the rate. At 1,700 jobs/s, its four Tokio threads used 3.3 cores, and its ten SQL threads 4.3.
Every lookup, page read and record passes through the former twice. The nodes refused forks at 1,900 jobs/s, with nine cores idle.

| Wait that was removed, at 1,500 jobs/s | First row, commit, read (median ms) | CPU per job: query, log, storage (ms) | Decision |
|---|---|---|---|
| None | 12.3, 9.6, 4.3 | 8.85, 1.27, 2.06 | |
| The query node's tick, for records and lookups | 10.7, 8.3, 3.8 | 8.99, 1.32, 1.98 | Lookups no longer wait, and take the queued records along |
| An entry's 2 ms | 12.1, 9.3, 4.3 | 8.93, 1.30, 2.06 | Kept |
| That, and the wait for the previous entry | 11.3, 8.6, 4.2 | 8.85, 1.37, 1.94 | It doubles the syncs. 32 records now end both waits, instead of 64 |
| The slow follower's 25 ms | 11.7, 9.2, 4.4 | 9.04, 1.46, 1.74 | Kept |
| Delivery's 100 ms | 11.8, 9.3, 4.2 | 8.87, 1.31, 1.88 | Kept |
| The tick of writes to storage nodes | 12.5, 9.7, 4.4 | 8.98, 1.32, 2.15 | Kept |
| A lookup's wait for the previous batch | 11.2, 8.9, 3.5 | 8.94, 1.33, 1.98 | Kept, because it is now all that batches lookups |
| A follower's delayed application | 11.6, 9.0, 3.9 | 8.84, 1.39, 1.92 | Kept |

Storage's figure varies with the flushes in a variant's windows. At 1,700 jobs/s, the tick cost 2.2 ms of a first row and 1.7 ms of a commit.
These changes gained nothing in that run: waking SQL threads at a queue length of 1, not evicting a deleted branch's pages, and not yielding before an RPC write.
A thread of its own for the log's connection, together with four threads on log nodes, was 1.5 ms slower in a separate run.

### With eight Tokio threads

We expected more threads to remove that wait, and they did not. One run at 1,900 jobs/s had all changes of this entry, eight Tokio threads per query node, and no LTO.
**It missed the limits:** the p99 first row was 32 ms, the p99 commit 28 ms, and 3% of the forks were refused. Each variant got about 7 s.

| Variant | First row, commit (median ms) | Entries a second | CPU per job: query, log (ms) |
|---|---|---|---|
| As chosen | 15.9, 11.8 | 442 | 8.56, 1.21 |
| Lookups wait for the tick, as before | 16.1, 11.9 | 447 | 8.73, 1.16 |
| Records do not wait for it either | 16.4, 12.0 | 422 | 8.51, 1.16 |
| An entry waits for 64 records, as before | 18.4, 13.7 | 327 | 8.44, 1.12 |
| For 16 | 15.8, 11.8 | 527 | 8.51, 1.21 |

So the tick does not matter at that rate. A batch of lookups took 2.7 ms, of which 0.3 ms on the leader. The task that sends them had 45 polls a second of over 2 ms on each node,
although it used only 0.2 cores at 1,700 jobs/s. It must wait for a lock or for a core.
On a machine with a load average of 90, most of its long polls' time matched waits for the SQL pool's lock. There, neither `SCHED_BATCH` for SQL threads nor spinning instead of `sched_yield` helped.
Neither was tried on an idle machine.

One of those runs showed that a query node's [own interval](../measurements/scale-out.md) can start on one machine, once a window of 250 ms has no short round trip. It then sustains itself, because paced batches wait for a sync:
only 22 batches a second had no record, and the median lookup took 31 ms. A short round trip now prevents that interval for a minute. Only a unit test covers the change.

## Discards of several nodes

In three of those four runs, over a tenth of the log nodes' truncation steps took 6 ms or more, and up to 24 ms. The pause after a step was at most 15 ms, so six nodes could keep the disk busy with discards.
In two runs, a follower's step of over 4 ms was running for 5% of the time, and for 30% and 44% of the slowest first rows' time. The pause is now up to 24 times the step and 250 ms.
Smaller steps do not help: in a separate test, the fastest step took 0.4 ms for 128 KiB and 0.5 ms for 2 MiB.

## A paused follower

After an unrelated change had shifted the simulator's random numbers, the longest fork beside a paused follower took 29 ms, against the test's limit of 25. The delayed follower took over only after twice its
response time, and the next entry waited for all of that. An entry now waits at most 4 ms for its predecessor, which gave 25 ms. A commit is now late after 1.25 times the response time plus 2 ms.
Together, they gave 18 or 19 ms in each of eight seeds.

One small run of `bench failover --rate 80 --tenants 20 --data-megabytes 100 --fault-seconds 4 --lifetime-scale 0.5`, on tmpfs and a busy machine, met the targets of its six faults.
A killed home failed 12 jobs (limit: 16), and no other fault failed any. Commits resumed 754 ms after a log leader's kill, and 620 ms after its pause. Beside a paused storage node, the worst second's p99 page read was at most 20 ms.

## What is left

The application of an entry still took 41 ms once in 48 s, while snapshots were being written. The cause is not known.
The stepped trimming and the longer pauses were not timed separately at these rates. Neither was this change: the leader now applies a storage node's reports 32 at a time, and releases the catalog in between.

Profiles at 1,700 jobs/s, in cores. No function of Pagefork had over 5%, and the CPU of both roles was not reduced.

| Log leader | | Storage node | |
|---|---|---|---|
| Answering batches | 0.30 | Page reads | 0.34 |
| Of that, finding branches by name | 0.08 | Of that, submitting disk reads | 0.08 |
| Applying entries | 0.25 | Sockets and TLS | 0.15 |
| Sockets and TLS | 0.17 | Sleeping and waking | 0.12 |
| Delivery | 0.09 | Ingest | 0.07 |
| Raft | 0.09 | Flushes, merges and garbage scans | 0.07 |
