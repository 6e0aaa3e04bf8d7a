# A move to a tenant's current partition stopped that partition

**Found by** a model tester of the [fixes to tenant moves](recovery-leaves-tenant-in-two-partitions.md), before their release. After such a move, every tenant of the partition
gave 503 while another partition had no quorum.

**Cause.** Such a move raises the epoch in the map, but appends nothing to the log. The new check took the later epoch for a lost move, and waited for every other partition.

**Fix.** A later location in the map starts no check if it names the partition that holds the tenant.

**Test.** `lost_moves::keep_serving_without_other_partitions_after_a_move_to_the_current_one` in `crates/testing/simulator/tests/faults/tenant_moves` failed before the fix.
