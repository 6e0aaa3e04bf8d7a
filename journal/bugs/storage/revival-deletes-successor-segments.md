# A revived log leader deleted the successors' segments

**Found by** a model tester of [an earlier fix](../replication/former-log-nodes-revive-controllers.md).

**Symptom.** After the return to the successors' history, some tenants were unreadable.

**Cause.** Storage nodes of both histories obeyed the revived leader, whose placement preceded the drains. It approved the deletion of the copies that those had made.

**Fix.** A leader approves a deletion only if its map and the storage node's list the same replicas of the partition.

**Test.** `approve_no_removal_for_a_node_that_knows_other_log_replicas` in `crates/testing/simulator/tests/faults/segment_replicas.rs`.

**Cost.** One field in the request. A deletion waits for the next sweep while a partition moves.

**Later.** Such nodes also [accepted the revived leader's records, retention and map](revival-overwrites-successor-segments.md).
