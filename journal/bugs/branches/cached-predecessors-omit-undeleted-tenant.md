# A retry from before an upgrade reached a tenant that was undeleted afterwards

**Found by** a model tester of [the cached predecessors](../replication/fork-after-upgrade-needs-controller.md).

**Symptom.** Under 0.1.0 a tenant was deleted, and its successor applied a keyed purge of a branch and was purged. After the upgrade the first tenant was undeleted,
and a retry purged its branch.

**Cause.** The controller listed the predecessors of live tenants only.

**Fix.** It lists those of restorable tenants too.

**Test.** `refuse_keys_of_a_purged_tenant_whose_predecessor_is_undeleted_after_an_upgrade` in the REST tests.

**Cost.** The controller cannot tell whether a purge preceded the upgrade. One that follows it therefore causes the same 503s on a query node that starts later,
until ten minutes after the upgrade.
