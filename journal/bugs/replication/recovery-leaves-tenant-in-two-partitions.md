# A forced recovery left a moved tenant in two partitions

**Found by** a model tester of tenant moves. The controllers and the source both lost a move. The source served 0 of 20 rows, and its next write stopped the intact target.

**Cause.** A recovered partition took the controller's list of moves as complete. A partition that restarted empty made no check at all, so `cluster verify` also skipped the tenants that had left it.

**Fix.** Both now ask every other partition before they serve. They take the list of partitions from the maps of all responding log and storage nodes too, because an old disk has an old map.

**Test.** `lost_moves::keep_the_target_if_the_source_and_the_controllers_lose_each_step` and `redirect_from_an_initial_partition_that_restarts_empty` in `crates/testing/simulator/tests/faults/tenant_moves` failed before the fix.

**Cost.** A recovered partition waits for one storage node, and [unless the controller is intact](recovery-waits-for-destroyed-partition.md) for every other partition.
