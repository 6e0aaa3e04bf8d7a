# A retry after an upgrade applied again, to a recreated tenant

**Found by** a model tester of the operator's tools.

**Symptom.** A keyed purge applied, its tenant was recreated, and the cluster was upgraded. The retry purged the new tenant's branch.

**Cause.** Before rules V3, a creation recorded no predecessors.

**Fix.** The upgrade marks the recently created and the undeleted tenants for ten minutes. A query node gets their predecessors from the controller.
An earlier release discarded the outcomes of a tenant that it purged, so if a predecessor is purged, an admin's key without an outcome gets 503.

**Rejected.** Records that the controller sends after the upgrade would race with the retry.

**Tests.** `report_unknown_predecessors_of_a_tenant_that_earlier_rules_created_recently` in the catalog's tests, and
`refuse_keys_that_a_purge_before_an_upgrade_may_have_discarded` in the REST tests.

**Cost.** That refusal also applies to new keys, for those ten minutes. A query node must have [reached the controller](fork-after-upgrade-needs-controller.md) once.

**That fix was incomplete.** If the purge preceded the upgrade and the creation followed it, the successor had no mark, and the retry applied.

**Second fix, which replaces it.** A partition that has had a tenant under the rules before V3 refuses every key until its last old entry is ten minutes old. A successor in another
partition asks its predecessor's partition, and gets that refusal too. The controller's list of predecessors, its cache and the old request hashes are deleted, with their tests.
A cluster that was stopped for ten minutes refuses nothing.

**Kept.** The key that 0.1.0 gave a tenant's deletion. The controller stores that outcome, and its log has no rules version from which to start a wait.

**Tests.** `refuse_keys_until_the_last_entry_of_earlier_rules_leaves_the_window` and `apply_no_keyed_record_directly_after_an_upgrade_from_earlier_rules` in the catalog's tests.

**Review.** Each refusal took 10 s, because the query node retried it. It now has a code that ends the retries. Also, after an upgrade to the rules V4 and another within ten minutes,
an idle partition refused the admin token's keys until its next entry: a lookup does not advance the time. The end of those refusals is now a deadline, which
`schedule_the_end_of_the_refusals_after_two_consecutive_upgrades` checks.

**That fix broke programs.** The commands generate their own keys, so every change of a branch got 503 for ten minutes, and so did the retry that the manual recommends.

**Third fix, which replaces the wait.** The earlier rules kept every successful outcome until its tenant's purge. They lack only two facts, and the upgrade marks the tenants that each concerns:

| Missing | Marked tenants | Effect on an admin's key without an outcome |
|---|---|---|
| The predecessors of a tenant | Those that are recently created or undeleted | The query node asks the controller for them |
| The outcomes of a purged tenant | The purged ones | 503 if such a tenant is a predecessor |

The second mark is what the first fix lacked: it is on the purged tenant, so it does not matter when the successor is created. A tenant's own tokens are never refused.
The query node again accepts the request hashes of 0.1.0.

**Tests.** `first_release_keys::apply_each_key_once` runs the binary of 0.1.0, and repeats nine keyed requests with both kinds of token. It also reuses a deleted and a purged name, before and after the upgrade.

**Cost.** A name that was purged in the ten minutes before the upgrade refuses the admin's keys for the rest of them: nothing distinguishes a retry from a new request there.
In those minutes, an admin's key on a marked tenant also needs the controller.
