# `create` confused a replacement cluster with the original

**Found by** two model testers, of the operator's tools and of a recorded load.

**Symptom.** A replacement cluster had purged as many tenants as the backup had, and restored one. Its backup became the newest, and the next restore omitted the others.
Conversely, after a test restore elsewhere, an original cluster that had deleted one tenant and restored the others in place could not be backed up.

**Cause.** Clusters assign the same tenant IDs. `create` inferred the cluster's identity from deletions of those IDs, and from the receipts of any cluster.

**Fix.** The root stores the cluster's bootstrap ID. Deletions count only in the cluster that has it, and always there.

**Tests.** `replacement_clusters::ignore_the_deletions_of_another_cluster` and `back_up_the_original_cluster_after_a_test_restore` in the backup tests. Both failed before.

**Cost.** The backup format has version 6, which earlier releases cannot read. A root of an earlier format counts as another cluster's. A cluster that deletes all of its
tenants before its first backup of format 6 must therefore delete the older backups, or use another location.
