# A node that missed the upgrade served nothing without a controller

**Found by** a model tester of the cluster's membership.

**Symptom.** A query node was down during an upgrade, and first started while all controllers were down. It answered every request with 503.

**Cause.** Upgraded nodes [refuse `Legacy` ones](former-node-joins-upgraded-cluster.md), and only a controller distributed the bootstrap ID.

**Fix.** While no controller responds, a `Legacy` node reads the cached maps of its log and storage nodes, over connections that present no ID. If most of them hold the
same ID, it adopts the newest such map, unless that [refuses its directory](upgraded-cluster-accepts-former-disk.md). The controller adopts an ID by the same majority.

**Rejected.** With the ID of any one peer, a former cluster's disk could give the node the wrong ID for good.

**Test.** `receive_the_bootstrap_id_from_peers_while_the_controllers_are_down` in `crates/testing/simulator/tests/faults/upgrades.rs` failed before the fix.

**Cost.** Such a node serves after about 2 s.

**Not covered (reasoned).** If all controllers fail while they send the first map with the ID, and at most half of the log and storage nodes have it, those nodes and the
others refuse each other until a controller returns.
