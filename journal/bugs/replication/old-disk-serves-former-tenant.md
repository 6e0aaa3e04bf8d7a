# Nodes of a former cluster served the rebuilt one

**Found by** model testers of the storage nodes and of the operator's tools. A cluster was rebuilt with its addresses and join secret.
A storage node that then started on its old disk gave a new tenant the rows of a former one. A query node that had kept running resolved
names to the former cluster's tenant IDs, and issued tokens for the wrong tenants.

**Cause.** Nothing identified a founding. The rebuilt cluster assigned the same node IDs, tenant IDs and LSNs, so every check matched.

**Fix.** The controller commits a random bootstrap ID before it registers a node. A node adopts it with its first map, and stores it in
its identity file before its role starts. The cached map holds a second copy, in case one file is damaged. Both sides of each connection
present the ID, and refuse another one. An empty node has none and may talk to any peer. When it adopts one, it closes its connections to
peers that have not presented it. A query node fails `/healthz` once most of its log nodes present another ID.

Data of earlier releases has the ID `Legacy`, which matches only itself and, at a controller, the IDs of upgraded clusters. So nodes start in any order after
an upgrade, and a copy of a disk from before the upgrade still rejoins. The controller draws the ID once the log and storage nodes have
reported that they have none. If [most have an ID](former-node-joins-upgraded-cluster.md), the controller adopts it: otherwise a forced recovery from a copy that precedes the upgrade
would lock out every node.

A disk that no release with bootstrap IDs has opened cannot be told from an upgraded cluster's own.

**Rejected.** A check in heartbeats alone leaves a refused node serving, and a node must serve without a controller. Exiting on a mismatch
would let one emptied controller stop the real cluster. One constant ID for all upgraded clusters would not separate two of them.

**Tests.** `bootstrap::refuse_the_disks_of_a_former_cluster` in `crates/testing/simulator/tests/faults` and
`rebuilt_cluster::serve_nothing_through_a_query_node_of_a_former_cluster` in `tests/system/api/access`. Both failed with a constant ID.
`tests/system/upgrade/main.rs` checks that the clusters of earlier releases receive an ID.

**Cost.** New formats of the identity file, the cached map and the controller's snapshot, each with a decoder for the old one.
