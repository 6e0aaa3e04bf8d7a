# The drain of a log node with a full disk never ended

**Found by** a model tester of the operator's tools.

**Symptom.** The node's successor brought a new partition with a replica on the full node, which could not record the founding. The drain waited for that replica.

**Cause.** An unfounded partition has no leader to move a replica, and the controller replaced it only if a member had no heartbeats.

**Fix.** A draining member counts too. That is a new command, `ReplaceBlockedPartition`, because old entries must keep their effect.

**Rejected.** Replacing it whenever a member is low on space would repeat for ever if every placement has such a node.

**Test.** `replace_a_log_node_whose_disk_is_too_full_to_found_a_partition` in `crates/testing/simulator/tests/faults/moves.rs`.

**Cost.** None. Until the node is drained or has space, the partition is reported as having no leader.
