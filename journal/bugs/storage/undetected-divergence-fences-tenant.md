# A log on old disks delivered a commit before it detected the divergence

**Found by** the model that made [a diverged log refuse commits](divergence-remedy-fences-other-tenants.md), as a case that remained.

**Symptom.** All log nodes started from old disks, and a tenant committed before they reached the storage nodes. With the current disks back, that tenant was fenced.

**Cause.** The leader sent the commit to the storage nodes, although their first reports showed that it had lost entries.

**Fix.** A leader delivers to a node only after that node has reported all its replicas, and not while the first reports show that most replicas of a live tenant's segment have diverged.
If one has, it waits up to 15 s for the reports of the others. Otherwise it waits up to 0.5 s while more than one node has not reported.

**Rejected.** Refusing commits until the reports arrive makes each failover depend on the storage nodes.

**Test.** `deliver_no_record_of_a_log_that_has_lost_entries` in `crates/testing/simulator/tests/faults/segment_replicas.rs`.

**Cost.** A read that needs such a commit fails until the diverged tenant is deleted. A failover while two storage nodes are down delays delivery by 0.5 s.

**Not covered.** If the nodes that hold the evidence stay unreachable, the other nodes still receive the commit.
