# Batches and pacing

## Problem

With 50 processes, a branch job took 91 to 128 RPCs. Each query node sent each leader its own records, lookups and ten usage reports a second, and the leader
sent each small entry to two followers and three storage nodes. On one-core machines, those packets saturated the leader.

[Sender pacing](sender-pacing.md) has since replaced the schedule and the millisecond timers.

## Decision

[The architecture](../../docs/internals/architecture.md#batching) lists the waits. Only the second row below affects correctness.

| Change | Reason |
|---|---|
| One task per partition sends records, lookups and ownership checks | They share a write, and PostgreSQL shares the parallel confirmation |
| A record's entry confirms the reads of its batch | The entry was proposed after the reads arrived, so it follows every change that they must see |
| A leader that is short of CPU gives its senders a common schedule | Their batches then share an entry |
| The follower outside the quorum gets merged entries | It syncs once per 25 ms, and replaces the fast follower when a commit is late |
| Storage nodes get records every 100 ms, or on demand | A read needs a new record only if it misses the cache on a page that has just changed |
| Usage is reported once a second, unless a tenant is busy or near a limit | Each report also costs a confirmation round |
| An append has one `Outcome` type and one retry loop | Four nested loops each interpreted error codes |

## What lost

| Option | Result |
|---|---|
| A batched record waits up to 1 ms for admission | Its abandoned place stayed in the fair queue, and its retry took another. 18,944 of 20,000 simulated forks were refused, where under 10,000 are expected. It is now refused at once, and sent alone |
| A schedule from 600 records a second on, whatever the leader's load | With 50 processes on 32 cores, the median first row rose from 9 to 60 ms, and 13% of forks were refused. The host was contended in that run, but a first row waits for two instants in any case. The interval now follows the lateness of the leader's timers |
| The leader's CPU time as that signal | Not built: a saturated one-core leader had used only 29% of its core itself |
| Prompt reports only near the current limit | After a quota was lowered from 1,000,000 to 100 pages a second, a running load read 10,780 pages in 5 s, where under 2,000 are expected |

## Measurements

One pair of runs each on a 32-core VM, without LTO, of all changes together and with the schedule that lost. The changes were not timed singly. In all but the idle pair and the
first run with 50 processes, the VM waited for its host for 97 to 595 s, so only their counts are reliable.

| Per job, before and after | RPCs | Messages from log nodes | Log CPU (ms) | First row p50 (ms) | Commit p50 (ms) |
|---|---|---|---|---|---|
| Idle: 10 jobs/s | 147, 128 | 126, 106 | 26.0, 24.6 | 3.2, 3.2 | 2.2, 2.0 |
| 50 processes, 4 partitions, 800 jobs/s offered | 91, 25 | 89, 13 | 7.8, 3.6 | 9.4, 60 | 6.3, 32 |
| The standard cluster and data, 1,500 offered and about 450 admitted | 38, 30 | 16.5, 8.2 | 3.5, 3.2 | 32, 34 | 23, 26 |

With 50 processes, loopback packets fell from 258 to 114 per arrived job, including the client's 34, and the disk's cache flushes from 5,083 to 1,056 a second.
On 20 one-core machines at 223 jobs/s, the leader handled 2,300 packets a second each way, and its followers about 400.

**With the final schedule, 50 processes on 32 cores miss the goal of 35 RPCs and 90 packets.** Their leaders have CPU to spare, so they prefer latency.
Two runs completed all 800 jobs/s with 85 and 88 RPCs, 246 and 251 packets, and a median first row of 9.6 and 8.6 ms.
The standard cluster takes 27 RPCs and 92 to 96 packets at 1,500 jobs/s. The packet counts include the client's.
