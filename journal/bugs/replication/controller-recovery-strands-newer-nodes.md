# A forced recovery of the controller locked out the newer storage nodes

**Found by** a model tester of membership. The surviving controller had missed the joins of six storage nodes. After the recovery it admitted
them only with empty directories, although they held the only copies of 12 of 40 tenants.

**Cause.** The controller treated every unknown node with a map as a removed one. The recovery also skipped no partition IDs, so a new
partition took the ID of a lost one whose group still ran.

**Fix.** A heartbeat names the node's ID in its own map, and the handshake proves that it has the cluster's [bootstrap ID](old-disk-serves-former-tenant.md).
If the recovery skipped that node ID and no later removal names it, the controller registers the node under it. A recovery skips partition IDs too.

Neither rule applies to [the recoveries of earlier releases](recovery-from-legacy-log-strands-nodes.md), which must replay to the same state. Partitions and tenants
that only the lost entries created stay lost. A node whose address the surviving state still gives to a predecessor takes that node's ID.

**Rejected.** A new node ID would not help, because the partitions name the old one as the holder of their segments.

**Test.** `bootstrap::readmit_nodes_and_skip_partition_ids_after_a_forced_recovery` in `crates/testing/simulator/tests/faults`, which failed without the fix.

**Cost.** A node that the lost entries both added and removed can return if it still runs.
