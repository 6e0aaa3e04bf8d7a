# Reads fail if the log leader and the query node reach different storage replicas

**Found by** a model tester of the core, with random link cuts.

**Symptom.** Reads of new commits fail with "has not reached wait_lsn", also a minute after the cut. No wrong page is returned.

**Cause.** Neither deliveries nor page reads are relayed, so the query node's only replica falls behind. A leader yields only to a voter that reaches more storage nodes.

**Fix.** After 2 s of failures, a leader searches for a chain of its partition's replicas that reaches the storage node, and delivers through it. It returns to the direct link
when that responds. A relayed node still counts as unreached when voters compare their links, so a better connected voter takes over as before.

**Rejected**, by reasoning. Relaying reads would leave the replica behind, and would put scans on log nodes.

**Cost.** A relaying follower carries one more copy of those records.

**Tests.** `deliver_records_to_the_only_replica_that_a_query_node_reaches` and `deliver_records_through_two_relays` in
`crates/testing/simulator/tests/faults/partitions.rs` were expected failures before.
