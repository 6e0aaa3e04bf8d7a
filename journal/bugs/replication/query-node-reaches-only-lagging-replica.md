# Reads fail if the log leader and the query node reach different storage replicas

**Found by** a model tester of the core, with random link cuts. **Open.**

**Symptom.** Reads of new commits fail with "has not reached wait_lsn", also a minute after the cut. No wrong page is returned.

**Cause.** Neither deliveries nor page reads are relayed, so the query node's only replica falls behind. A leader yields only to a voter that reaches more storage nodes.

**No fix was tried.** It needs relays for one of the two, which carry the bulk of the cluster's traffic.

**Test.** `expect_failure_log_and_query_nodes_reach_different_storage_replicas` in `crates/testing/simulator/tests/faults/partitions.rs`.
