# A partition without survivors kept every recovered partition from serving

**Found by** a model tester of the [fixes to tenant moves](recovery-leaves-tenant-in-two-partitions.md), before their release. Five of six log machines were destroyed. The partition
with a survivor never served, although the controllers were intact and no tenant had moved.

**Cause.** The first fix made a recovered partition wait for every other, and nothing removes a partition from the map.

**Fix.** It still asks all. It continues without a silent one if a controller that has had no forced recovery lists every move, and no lost move depends on that answer.
It also does if the operator's list of survivors omits all replicas of that partition.

**Test.** `lost_moves::serve_beside_a_destroyed_partition_only_if_the_controller_or_the_operator_rules_it_out` in `crates/testing/simulator/tests/faults/tenant_moves` failed before the fix.

**Open.** As before these fixes, a partition whose old disk holds a tenant that moved to the destroyed one waits until that one restarts on empty disks.
