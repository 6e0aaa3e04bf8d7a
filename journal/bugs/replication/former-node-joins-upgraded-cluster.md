# A former cluster's node joined during an upgrade

**Found by** a model tester of the founding fixes. A cluster was upgraded, rebuilt from a backup on the earlier release, and upgraded again. A query node
kept its directory from the first upgrade. It returned one tenant's rows for another's name, and issued tokens for the wrong tenants.

**Cause.** Until an upgraded cluster has its [bootstrap ID](old-disk-serves-former-tenant.md), its nodes are `Legacy`, which matched every upgraded
cluster's ID. Their open connections were not checked again when they received their own. The controller also adopted the ID of any one node, so one
former disk could give the cluster the former ID for good.

**Fix.**

- A `Legacy` and an upgraded node connect only if the server is a controller, which chooses and distributes the ID. No pages or catalog records cross such a connection.
- A node that receives its ID closes its connections to peers with another one.
- The controller adopts an ID only from a majority of the log and storage nodes, and until then refuses the heartbeats of nodes that have one.
  After a forced recovery it also counts unlisted nodes, and ignores the silent ones once they are all lost.

**Rejected.** Closing the connections alone leaves the leak open until the ID is chosen, which takes up to the replacement timeout.

**Tests.** `bootstrap::connect_legacy_and_upgraded_nodes_only_through_a_controller` in `crates/testing/simulator/tests/faults`, and
`adopt_only_the_bootstrap_id_of_a_majority` in `crates/store/controller/src/bootstrap.rs`. Both failed without the fix.

**Cost.** One byte in the handshake. Once its peers have the ID, a node that lacks it must reach the controller once before it serves.
Controllers that return to a copy from before the upgrade refuse the nodes with the lost ID, unless those are more than half of the log and storage nodes.
