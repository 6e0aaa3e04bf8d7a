# A forced recovery purged a tenant whose undelete it lost

**Found by** a model tester of the storage fixes.

**Symptom.** The controller listed the tenant, reads gave 404, and its layers were deleted when the old deletion's retention ended.

**Cause.** Nothing reconciled the recovered catalog with the directory.

**Fix.** The recovery removes the purge deadline of every deleted tenant. The leader asks the controller with `CheckTenantsAreLive`, and `ResolveDeletion` restores the tenant or its deadline.
The controller omits a tenant with a change in progress, whose deletion may have been applied although it is still listed.

**Rejected.** Restoring every deleted tenant would make its tokens work again, and nothing would purge it.

**Test.** `purge_a_deleted_tenant_after_a_recovery_only_if_no_undelete_was_lost` in `crates/testing/simulator/tests/faults/segment_replicas.rs`.

**Cost.** A new command and request. After a recovery, purges of deleted tenants wait for the controller.

**Not covered.** A lost deletion leaves a tenant in its partition that the controller does not list. A lost increase of the retention must be repeated.
