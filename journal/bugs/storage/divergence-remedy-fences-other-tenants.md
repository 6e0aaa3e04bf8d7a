# The remedy for a divergence fenced other tenants

**Found by** a model tester of the storage fixes.

**Symptom.** A log on old disks fenced one tenant, and accepted a commit of another. With the current disks back, the second tenant was fenced instead. `cluster verify` passed fenced replicas.

**Cause.** A leader with proof of its own lost entries applied it only to the segments that showed it. `compute_digests` did not check the fence.

**Fix.** While most replicas of a live tenant's segment have diverged, the partition refuses every commit. `compute_digests` fails on a fenced replica.

**Rejected.** One diverged replica is no proof against the log, and would let one disk stop a partition. Starting a new history automatically would lose acknowledged commits without an operator's decision.

**Test.** `refuse_commits_of_other_tenants_on_a_log_that_has_lost_entries` and `report_a_log_that_reuses_lsns_and_keep_both_histories` in `crates/testing/simulator/tests/faults/segment_replicas.rs`.

**Cost.** The partition is read-only until its current disks return, or the diverged tenants are deleted.

**Later.** A commit that precedes a leader's first reports from the storage nodes is still accepted, but [is not delivered](undetected-divergence-fences-tenant.md).
