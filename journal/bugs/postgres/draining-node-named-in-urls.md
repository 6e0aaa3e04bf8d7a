# A draining query node named itself in new URLs

**Found by** a model tester of a production deployment, with three query nodes, and with five and a PostgreSQL tenant.

**Cause.** In a cluster of up to three query nodes, a URL named the answering node whatever its state. With `--public-url`, a PostgreSQL URL always had the request's `Host`.

**Fix.** A node that is draining, stopping or removed names the others in a cluster of any size. A PostgreSQL URL follows that choice if the `Host` is that of the
node's public URL. Always using the public URL lost: it can name an HTTP proxy, while the `Host` names a TCP load balancer.

**Tests.** `keep_a_drained_or_removed_node_of_a_small_cluster_out_of_service` in the deployment tests, and `omit_a_draining_node_with_a_public_url` in PostgreSQL's.

**Cost.** None. The last query node, and one that a client reaches under an unpublished name, still answer with that name.
