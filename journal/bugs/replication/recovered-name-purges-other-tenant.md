# After a forced recovery of the controllers, a purge by name destroyed another tenant

**Found by** a model tester of the recovery fixes.

**Symptom.** Tenant A was deleted, and B took its name. The controllers lost both changes. The name then selected A, which was only restorable, and B became `recovered-ID`.
A purge of the name destroyed A. Without B, the name's requests with an `Idempotency-Key` got 503, because the directory and the partition disagreed about A.

**Cause.** The [comparison with the partitions](recovery-leaves-unlisted-tenant.md) added the tenants that the directory lacked, and removed none.

**Fix.** A recovered controller first repeats the deletion of each listed tenant that its partition has deleted. That is an ordinary deletion without `purge`, which changes nothing in the
partition. B then gets its own name, and A can be undeleted until its original deadline.

- A partition that may have lost an undelete does not report the deletion until the controller has confirmed it.
- While A's partition is silent, B stays unlisted.
- While any partition is silent, the name's last holder is unknown, so a purge without a tenant ID is refused.

**Tests.** `repeat_a_deletion_that_the_controllers_have_lost` and `refuse_a_purge_by_name_until_every_partition_has_been_compared` in
`crates/testing/simulator/tests/faults/tenant_moves` failed before the fix. `keep_a_tenant_whose_undelete_the_log_has_lost_while_the_controllers_recover` guards the first rule.

Two tests in `tests/system/backup/forced_recovery.rs` had relied on the bug, and were changed. `back_up_after_a_recovery_of_the_controller` now expects `tenant_not_found` for a keyed request, which got 503 before.
`store_a_relisted_tenant_under_its_new_name` gets its rename from a recovery of the log and then of the controller, and still fails without the backup's fix.

**Cost.** No state records that a comparison was complete. In a cluster whose controllers have ever been recovered, each new leader therefore refuses purges by name until every partition has answered it.

**That fix was incomplete.** Its model tester still destroyed A in two ways: the controllers lost B's purge, and the client repeated it; or they lost B's creation and deletion.
A recovered cluster therefore purges a deleted tenant only by its ID. `require_the_id_to_purge_a_deleted_tenant_after_a_recovery` failed before.

**Not covered.** A tenant whose creation and deletion were both lost is not listed as deleted. Its partition purges it after its retention period.
