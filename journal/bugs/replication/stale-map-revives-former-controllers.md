# One node's old map revived the former controllers

**Found by** a model tester of the replication fixes.

**Symptom.** The controllers moved from A, B, C to A, D, E, and C was removed and emptied. A rebooted from an old disk, together with B, C and a query node that had been
down since before the move. They formed a quorum, and the tenants created since were lost.

**Cause.** A [took the list of controllers](erased-tombstone-revives-old-log.md) from whichever nodes reported within 2 s. Nothing ensured that one of them knew of the move.

**Fix.** Two quorums intersect. `cluster remove` of a controller succeeds only once a majority of every log partition has synced its entry in the map, and A accepts a list
only after a majority of one partition has reported.

**Rejected.** Waiting for every node would let one dead query node block the recovery from a power loss.

**Tests.** `revive_no_former_controllers_through_a_node_with_an_old_map` and `remove_a_controller_only_after_the_log_nodes_have_stored_its_drain` in
`crates/testing/simulator/tests/faults/controllers.rs` failed before the fix.

**Cost.** A log node's heartbeat lists one partition's replicas. That recovery needs most log nodes of a partition, and the removal most of every partition's.
If C loses its disk before its removal, and most log nodes have missed the move too, two of the three disks have failed, which is beyond the bounds.

A request that ran out of retries reported its last error, which was often a follower's redirection. It now reports the last other error, so that refusals like this one reach the caller.
