# A retry after an upgrade applied again, to a recreated tenant

**Found by** a model tester of the operator's tools.

**Symptom.** A keyed purge applied, its tenant was recreated, and the cluster was upgraded. The retry purged the new tenant's branch.

**Cause.** Before rules V3, a creation recorded no predecessors.

**Fix.** The upgrade marks the recently created and the undeleted tenants for ten minutes. A query node gets their predecessors from the controller.
An earlier release discarded the outcomes of a tenant that it purged, so if a predecessor is purged, an admin's key without an outcome gets 503.

**Rejected.** Records that the controller sends after the upgrade would race with the retry.

**Tests.** `report_unknown_predecessors_of_a_tenant_that_earlier_rules_created_recently` in the catalog's tests, and
`refuse_keys_that_a_purge_before_an_upgrade_may_have_discarded` in the REST tests.

**Cost.** That refusal also applies to new keys, for those ten minutes. A query node must have [reached the controller](bug-fork-after-upgrade-needs-controller.md) once.

**Open.** If the purge precedes the upgrade and the creation follows it, the successor has no mark, and the retry applies:
`tests/known_issues/retry_after_upgrade_reaches_new_tenant.py`. Neither the log nor the controller stores under which rules a tenant was purged, so a fix needs a new
catalog rule. Refusing keys after every purge would break ordinary use.
