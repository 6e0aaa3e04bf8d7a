# A removed query node passed its health check

**Found by** a model tester of a production deployment. After `cluster drain` and `cluster remove`, `/healthz` returned from 503 to 200.

**Cause.** A node that was missing from the cluster map counted as not draining.

**Fix.** It counts as out of service, [in URLs too](../postgres/draining-node-named-in-urls.md). The test then showed that a node never received that map if it was removed between two
heartbeats, so the controller now sends it. Exiting instead would abort its open transactions.

**Test.** `keep_a_drained_or_removed_node_of_a_small_cluster_out_of_service` in the deployment tests.

**Cost.** None.
