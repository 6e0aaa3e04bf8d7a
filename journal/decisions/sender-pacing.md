# What requests to the log wait for, and who paces them

## Problem

At 1,500 SQLite jobs/s on 32 cores, the log had 61% of a typical read and 86% of a typical write, while its nodes used two cores ([stages](stage-timings.md)).
On 484 small machines, a job sent 121 packets from query nodes and 46 from log nodes. [The leader's schedule](batches-and-pacing.md) did not relieve them: it began only when
the leader was short of CPU, and there the query nodes were.

## Method

[sender-pacing.patch](sender-pacing.patch) timestamps every frame, batch, entry and sync. It also switches nine variants at random every 0.4 s, in all processes at once, so
that a regression gives each variant's own effect in one run. It was made for the first version of this change, and its regression script was not kept.

The runs are `bench branch-jobs --follow-urls --warm-up 12 --duration 42 --lifetime-scale 0.3` with the standard data, in release builds without LTO on a 32-vCPU VM.
The old build (86d52a43) and the new one alternated. **The host was busy:** the vCPUs waited 50 to 207 s for it in runs of 170 s, and no run of either build kept the limits.

## Where the time goes

Mean and p99 in ms, in the old build at 1,500 jobs/s. Indented steps are parts of the step above them.

| Step | Lookup | Record |
|---|---|---|
| **All** | **4.3; 10.8** | **9.4; 19.0** |
| The sender's queue | 1.5; 5.1 | 1.3 with the next row |
| From the response until the request runs again | 0.8 | |
| Two transits, each from a frame's encoding until its peer's task reads it | 1.4 | 1.7 |
| The follower's term, beyond that | 0.3 | |
| The leader | 0.3; 2.3 | 6.3; 14.3 |
| - Waiting for the previous entry | | 2.1; 6.2 |
| - From the proposal to the commit | | 2.7; 7.7 |
| - - The follower's write; its sync | | 0.4; 0.5 |
| - Applying the entry's 43 commands | | 0.9; 2.3 |
| - From there to the response | | 0.6 |

**A typical request waits for threads, and for no lock, disk or limit.** A transit takes 0.5 to 0.7 ms although the kernel delivers it in microseconds. The frame waits behind
the other ready tasks of its sender, and then for a thread of its receiver, which is busy or whose vCPU must wake. A record passes about ten such hand-offs, and its entry's
disk time is 10% of its total. At 1,800 offered jobs/s, each transit took 1.1 ms. Waiting for the previous batch or entry then adds half of the longer cycle.

**The slowest records have two main causes.** Of the ten worst 0.4 s windows in each of the old build's three runs:

| Cause | Windows | Longest |
|---|---|---|
| An entry holds the catalog for 9 ms or more. These ended when trims were bounded | 17 | 35 ms on the leader |
| A write or sync of the WAL takes 8 ms or more, on the disk that storage nodes and snapshots share | 6 | 44 ms |
| Neither | 7 | |

Snapshots of 80 to 120 MB ran for 3%, 14% and 18% of the time, and had 0%, 49% and 34% of the slowest 1%. With the trims bounded, they had 7% in 11% of the time.

## Each change by itself

Changes in µs, at 1,500 and 1,800 offered jobs/s. The standard errors are about 400 and 190 for a record, 190 and 120 for a lookup, and 19 and 11 for the log's CPU.
At 1,800 the cluster refused 13% of the jobs, so a shorter wait mostly moved to another step.

| Change | Median lookup | Median record | Log CPU a job | Kept |
|---|---|---|---|---|
| A batch or entry is written without yielding to other tasks first | -640, -380 | -950, -380 | +25, -8 | Yes |
| So is its response | +75, -35 | -175, -210 | -41, -28 | Yes |
| Records do not wait for the timer's next millisecond | -45, +35 | -840, -140 | +7, +18 | Yes |
| An entry does not wait until 2 ms after the previous one | -105, +140 | -510, +100 | +26, -1 | Yes |
| Page reads do not wait for the timer's next millisecond | +165, +120 | +115, +310 | -13, -23 | Yes. It costs storage nodes 0.17 ms a job, and saves each paced read that wait |
| Two entries are always in flight | -195, +285 | -860, -10 | +50, +54 | No. In two noisy rounds of `hot-branch` and `fork` it was no faster |
| Two batches of lookups are in flight | -210, +150 | -215, +260 | +2, -3 | No |
| The leader confirms every lookup | +720, +910 | -995, -1,345 | +37, +71 | Only on paced nodes |
| Records wait for the next batch of lookups | +35, -335 | +770, +575 | -25, -29 | No |

A trim now drops at most 1,024 records. A pause of 5 ms between its steps was added after these runs. In the new build's worst windows, the leader's longest application of an entry was 7 ms.

One run had the first five changes throughout. Its host withheld three times as much time as in the old build's run before it, and it completed 1,342 jobs/s against 1,693, so it shows nothing about them.

## Pacing

The sender now decides, from what it sees itself. [The architecture](../../docs/internals/architecture.md#batching) has the rule.

| Signal | Verdict |
|---|---|
| The lateness of timers, as before | Reasoned. A thread that wakes preempts the SQL threads, so it stays small on a node that is nearly saturated |
| The round trip alone | Reasoned. It would delay a large, idle node in another zone |
| The node's cores alone | [It made a first row six times slower](batches-and-pacing.md#what-lost) with 50 processes on one machine, whose packets are cheap |
| **Cores, the round trip without the leader's time, and four concurrent requests** | Chosen. A standing queue on either side lengthens the round trip, so it also protects a leader |

In the simulator, eight one-core nodes each ran 30 jobs/s with round trips of 2 to 4 ms. Pacing cut the writes that log nodes receive, from query nodes and from each other,
from 31 to 11 a job. A job's 32 requests took 597 ms instead of 323, which is the price.

Real processes ran `bench branch-jobs --rate 120` on eight shared cores, each with one thread and its own network namespace: four query nodes and one partition. A relay delayed
each link by 1 ms each way. The two builds alternated, and differ by other changes of that day too. The packets include TCP's acknowledgements and the 34 HTTP responses.

| A job, in the order of the runs | 86d52a43 | Paced |
|---|---|---|
| Packets from query nodes | 81.6, 81.5, 82.5 | 65.5, 65.3 |
| Packets from log nodes | 32.1, 32.1, 34.0 | 13.6, 13.7 |
| Query CPU; log CPU, ms | 19.9, 19.5, 17.1; 7.2, 7.0, 6.5 | 18.2, 17.9; 5.6, 5.8 |
| Median read, ms | 13, 12, 12 | 27, 27 |
| p99 first row, ms | 53, 53, 51 | 77, 76 |

**The goals of 48 and 5 packets are missed, and a busy small node's read takes twice as long.** The batches account for about 3 packets on each side, by their interval. The log's others are Raft,
delivery and probes, which hardly grow with the rate. A query node's others are HTTP, page reads and acknowledgements. These packets are cheap, so the CPU that pacing saves on a real network is
not measured here. With the leader paused for 2 s and its successor cut off for 2 s, no job failed and no answer was wrong.

Reads that share a message with records would wait for a stalled disk, so a lookup is sent again after 50 ms, and none shares while two batches of records are unanswered.

A log node leads one partition by default, and a query node serves few. So a batch for each partition is already one for each peer. Messages across partitions were not built, and neither
was an interval for page reads: a small node sends each storage node an estimated 20 a second, which no tolerable interval combines.

The 64 KiB buffer below `rustls`, which otherwise reads 4 KiB per system call, was not timed. Neither was counting the commands in flight to delay the spare follower.

## The rules in 0.2.0

| Stage | Waits |
|---|---|
| A query node's lookups in one partition | Until the previous batch returns, for at most 5 ms per unanswered batch and 40 ms in all. 32 lookups wait only if two batches are unanswered |
| Its records and lookups, while four are pending on a node with at most four cores | For an interval of four network round trips, and at most 12 ms divided by its cores. Below 3 ms there is none. It ends early for an ownership check, 16 records, or as many requests as the node last had at once. They then share one request and one response. A lookup that waits 50 ms for those records is sent again |
| A log partition's next entry | While two entries or eight records are in flight: for an entry to be applied, or for 64 records |
| Entries for a follower that the quorum does not need | While three records are in flight on average: for up to 25 ms or 192 KiB, or until a commit is late |
| Records for a storage node | After a burst of 16 batches: for up to 100 ms or 48 KiB, or until a read on that node needs one |
| A follower's application of committed entries | For up to 60 ms or 4 MiB, or for the next heartbeat |

A lookup confirms the leader by asking followers for their terms. If one is slow, the leader asks them instead. Concurrent lookups and ownership checks share one request and one confirmation. A busy small node asks no follower if its request also has a record: the commit of that record is the confirmation.

## What stands in the way

The target of 2,500 jobs/s within the limits was not shown.

- **The log's CPU is flat,** at 1.2 to 1.4 ms a SQLite job. In a profile at 450 jobs/s, the kernel had 27%, applying entries 14%, and lookups 4%.
- **Hand-offs.** `openraft` passes an entry through five tasks and a WAL thread, and the query node's connections share their threads with HTTP.
- **PostgreSQL.** At 25 jobs/s, a job made 31 batches of ownership checks and 9 entries of one record, and no function of Pagefork had 1% of the log's profile. The p99 of an append
  was 9.5 ms, and that of a client's commit 46 ms. On separate machines a leader sends each record five times, which filled its link at 300 jobs/s.
