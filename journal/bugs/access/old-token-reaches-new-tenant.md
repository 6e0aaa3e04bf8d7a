# A token of a former cluster opened a new tenant

**Found by** a model tester of the operator's tools. After a restore into a new cluster with the old join secret, a newly created tenant
received an ID that an old token named. That token read and deleted its rows.

**Cause.** The first signing key depended only on the join secret, and tenant numbers start at 1 in each cluster. Token generations
protected only restored tenants.

**Fix.** A new cluster salts its first signing key with its [bootstrap ID](../replication/old-disk-serves-former-tenant.md). An upgraded cluster keeps
its keys, and so its tokens. The first admin token still follows from the join secret, because `cluster init` prints it before a node exists.

**Rejected.** Starting the tenant numbers at a random value leaves a chance of overlap that grows with the clusters.

**Test.** `rebuilt_cluster::refuse_the_tokens_of_a_former_cluster` in `tests/system/api/access`, which read the other tenant's row without the salt.

**Cost.** None.
