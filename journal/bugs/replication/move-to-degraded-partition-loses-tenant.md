# A move to a partition with a stopped replica let a forced recovery lose the whole tenant

**Found by** a model tester of suspected bugs. One replica of the target was down during the move. After a forced recovery from it, the tenant did not exist.

**Cause.** The target waited 200 ms for all its replicas, and ignored the timeout. The source then erased its copy.

**Fix.** Before the freeze, the source waits up to 4 s until every voter of the source, the target and the controller is ready, and otherwise refuses with that node's address.
Before the commit, every replica of both partitions must have stored the move. By reasoning, only the target's replicas are necessary once
[a recovered partition asks every other](recovery-leaves-tenant-in-two-partitions.md). The other two checks keep that protocol for old disks.

**Test.** `replica_checks::refuse_a_move_while_a_replica_is_down` and `recover_the_target_from_a_replica_that_failed_at_each_step` in `crates/testing/simulator/tests/faults/tenant_moves` failed before the fix.

**Cost.** No tenant moves while a controller or a replica of either partition is down, also to leave that partition. The simulator's model now accepts this one refusal while its lasting
faults are active. A replica that fails during the copy pauses writes for 1 s instead of 200 ms.

A target that continues from an older copy of its disk is [a separate bug](old-target-disk-loses-moved-tenant.md).
