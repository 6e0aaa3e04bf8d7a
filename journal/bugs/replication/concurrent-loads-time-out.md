# Concurrent large commits failed or livelocked instead of being slowed

**Found by** a model tester of overload.

**Symptom.** Of 120 concurrent commits of 5 MB, about 100 failed after 10 s. With 50 PostgreSQL loads on slow log nodes, none committed in 90 s, while the query nodes sent 20 GB.

**Cause.** Every commit had 12 chunks in flight, which overflowed the leader's queue. Its refusals counted against the 10 s for finding a leader. Each refused chunk was sent
again within 100 ms, and each waiting one to a follower every 200 ms.

**Fix.**
- A query node has one chunk of each stage in flight, and 24 more for each partition.
- The leader refuses a chunk or a staged commit with `Overloaded`. The client repeats it after 0.1 to 2 s, with a new timeout.
- While a large or staged record is unanswered, another member gets it only after it has answered a small request as the leader.

The benchmark no longer limits its shards to 36 concurrent loads.

**Rejected.** A window without each stage's own permit would let two tenants with a full backlog, whose chunks wait at the leader, stop all other loads.

**Tests.** `bulk_load::slow_120_concurrent_loads_and_fail_none` (70 loads failed before) and `send_a_large_record_to_no_follower_while_the_leader_holds_it` (2 copies before) in the simulator's fault tests.

In one run each of the tester's scripts on a busy machine, 120 of 120 commits took 20 s, and 27 of 50 PostgreSQL loads ended in 92 s without a failure of the quiet tenant.
The query nodes still wrote 3.5 GB in the latter, which was not analyzed.

**Cost.** A large record that waits for a paused leader takes one more round trip to its successor. The throughput of concurrent loads was not timed on real nodes.

**Second fix.** After an unrelated change of timing, one of that test's 120 loads failed with an unknown outcome, although its leader kept answering `Overloaded`. That refusal is not final while another copy
of the record may apply, so it still counted against the 10 s. It now restarts them, for up to 60 s.

## The remaining livelock

With 50 PostgreSQL loads and 0.08 cores for each log node, the script still failed. Socket counters showed why: the query nodes sent the log 4.4 GB, of which 0.13 GB reached the storage nodes.
The leader used its CPU time to receive records, and lost its lease 93 times in 97 s. Each loss refused every waiting record, which was sent again at once, first to a follower.

| Option | Verdict |
|---|---|
| The leader keeps its queue while its lease lapses, and lets records wait longer | Reasoned. The queue of 12 s would exceed the clients' timeout |
| A fixed small window for each node | Reasoned. It slows healthy loads, and a tenant with a full backlog would occupy it |
| A window that follows the latency | Reasoned. A wait for a tenant's backlog looks the same as a slow leader |
| **A window that begins with the leader's first refusal** | Chosen: `membership/src/congestion_window.rs` |

After a refusal, a node has 1 MiB of large records in flight to that partition, and each fast response adds its size. A second copy goes only to a member that has answered a probe.
A stage keeps its position in the queue for 8 MiB. With equal shares, all 50 loads would end together after about 90 s.

| Release builds without LTO, on a busy machine | Inserts that committed | The first after | Written by query nodes | Lost leases | Failed writes of the quiet tenant |
|---|---|---|---|---|---|
| Before | 5 in 90 s; 0 in 97 s | 62 s; never | 4.0 GB; 4.8 GB | 93 in the second run | 0; 1 |
| After | 50 in 85 s | Under 32 s | 0.9 GB | 13 | 0 |

A model tester paused, killed and restarted each log node while 16 tenants committed 5 kB to 1.5 MB. No commit applied twice or against its response.

**Cost.** The window is shared by a partition's tenants. If the leader holds one tenant's chunks for its backlog just after a refusal, the others' large commits wait with them, for 3 s at a time until the window has grown.
