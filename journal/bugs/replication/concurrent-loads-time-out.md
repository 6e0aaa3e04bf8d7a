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
