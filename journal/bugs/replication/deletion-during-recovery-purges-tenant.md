# A restorable deletion during a forced recovery purged a moved tenant

**Found by** a model tester of tenant moves. Both partitions lost a move, and the target recovered first. None of 15 deleted tenants could be undeleted.

**Cause.** The target served without the tenant before the source had reclaimed it, and recorded the deletion of an absent tenant as a purge. The source then dropped the only copy.

**Fix.** The target learns of the source's copy before it serves, and stores a tombstone. If no partition has a copy, a deletion without `purge` is refused.

**Test.** `lost_moves::keep_a_tenant_restorable_that_is_deleted_during_the_recovery` and `purge_a_tenant_without_any_copy_only_on_request` in `crates/testing/simulator/tests/faults/tenant_moves` failed before the fix.

**Cost.** A new catalog rule.
