# One emptied controller made the others delete the tenant directory

**Found by** a model tester of membership. A cluster had grown from one controller to three, and `--join` still listed only the first.
All three stopped, and the first lost its disk and started before the others. They then dropped their data.

**Cause.** The emptied controller was the only member that it knew of, and founded a second cluster. The others use `--join` as their member
list until they have applied their logs. They asked its leader whether they had been removed, and believed the answer.

**Fix.**

- Nodes with different [bootstrap IDs](old-disk-serves-former-tenant.md) do not connect. For the moment before a new group has its ID,
  an initial membership proves no removal. A replica also checks the history of its own group.
- A controller that has a bootstrap ID never founds a group.
- A sole founder first waits until no node of an existing cluster has sent it a request for 2 s. While any such node runs, it therefore
  stays empty until its peers add it.

If no other node runs, an emptied sole founder cannot be told from a new one. It founds a second cluster, which the others refuse, and the
operator must empty it again. A flag that is required for founding would prevent that, but a service file would keep passing it.

**Tests.** `bootstrap::keep_the_directory_beside_a_second_founding` and `wait_on_an_emptied_sole_founder_while_its_cluster_runs` in `crates/testing/simulator/tests/faults`.
Both failed without these checks.

**Cost.** The first start of a cluster with one controller takes 2 s longer, and waits while nodes of a former cluster at its address run.
