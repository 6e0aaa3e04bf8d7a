# A merge that spanned a log's rollback let a fork return other pages

**Found by** a model [review of the collector](../../decisions/collection-cost-follows-change.md#second-review).

**Symptom.** Most log replicas returned to disks that lacked a branch's purge, while a long merge dropped that branch's versions. A new fork of the branch then lacked them.

**Cause.** The merge was discarded only after a step of the retention version, which a forced recovery makes and a rollback does not.

**Fix.** A node discards a long merge if its tenant's retention snapshot has since come from another leader's term.

**Rejected.** Fencing a tenant whose version falls misses a log that has overtaken the lost version, and would stop a partition that has lost only a lease.

**Test.** `compaction::discard_a_collection_during_which_the_log_has_lost_a_purge` in the storage node's tests. It failed before, with `position_not_retained`; the wrong pages were not reproduced on a node.

**Cost.** A change of leader or a tenant's move wasted the running merges of 4 MiB or more. A [later change](../../decisions/lazy-merges.md) discards only those that have dropped what the new leader may retain.

**Not covered.** A collection that ends before the node learns of the new term still applies the confirmed purge. The branch then gives `position_not_retained`, as after one before the rollback.
