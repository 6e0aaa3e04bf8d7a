# An emptied controller and a power loss stop a cluster that has no log partition yet

**Found by** the simulator: seed 3497 of mode `faults` at 066e05e, one of two failures in 5,000 seeds.

**Symptom.** Before any log node had joined, one controller lost its disk and the other two rebooted. They then waited for the operator.

**Cause.** Rebooted controllers beside an empty one [wait for the maps of log nodes](former-log-nodes-revive-controllers.md), and no log node had one.

**First judged unfixable.** Three former controllers, two with old disks and one emptied, receive the same heartbeats from new log nodes. Those must wait, or they revive
an old tenant directory. But the log nodes are not the only source: such controllers have a cached map with a partition, and so has every other node of their cluster.

**Fix.** Every heartbeat says whether its node knows a founded partition, which a tenant needs. The controllers continue if no node of any role does, as many log and storage nodes
have reported as one partition needs, and no new node has appeared for 2 s. A revival then needs those log and storage nodes to be empty or as old as the founding, which exceeds the fault bounds.

**Tests.** `start_a_new_cluster_whose_controller_was_emptied_before_its_first_partition` and `take_no_cluster_for_new_while_one_node_knows_a_partition` in `crates/testing/simulator/tests/faults/cached_maps.rs`.

**Review,** by reading. The rule founds no group, so it starts no second history. One controller's cached map with a founded partition disables it, and within the fault bounds a majority has one.
