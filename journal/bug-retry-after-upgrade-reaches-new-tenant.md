# A retry after an upgrade applied again, to a recreated tenant

**Found by** a model tester of the operator's tools.

**Symptom.** A keyed purge applied, its tenant was recreated, and the cluster was upgraded. The retry purged the new tenant's branch.

**Cause.** Before rules V3, a creation recorded no predecessors.

**Fix.** The upgrade marks the recently created and the undeleted tenants for ten minutes. A query node asks the controller for their predecessors.

**Rejected.** Records that the controller sends after the upgrade would race with the retry.

**Test.** `report_unknown_predecessors_of_a_tenant_that_earlier_rules_created_recently` covers the catalog. Only the tester's script covered the query node.

**Cost.** Meanwhile, the admin token's keyed requests to those tenants need the controller.

**Not covered.** An earlier release discarded the outcomes of a tenant that it purged, so no retry of them can be recognized.

A model tester of this fix showed its cost on a cluster: `tests/known_issues/fork_after_upgrade_needs_controller.py`. The fix stays, because a
repeated purge is worse than a 503. Caching the controller's first answer was not tried.
