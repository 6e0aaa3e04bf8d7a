# An emptied controller and a power loss stop a cluster that has no log partition yet

**Found by** the simulator: seed 3497 of mode `faults` at 066e05e, one of two failures in 5,000 seeds.

**Symptom.** Before any log node had joined, one controller lost its disk and the other two rebooted. They then waited for the operator.

**Cause.** Rebooted controllers beside an empty one [wait for the maps of log nodes](bug-former-log-nodes-revive-controllers.md), and no log node had one.

**Not fixed.** Three former controllers, two with old disks and one emptied, receive the same heartbeats from new log nodes. Those must wait, or they revive
an old tenant directory. The new cluster holds no data, so the wait loses nothing, and starting again with empty directories ends it.

**Test.** `expect_failure_emptied_controller_stops_a_cluster_without_log_nodes` in `crates/node/tests/faults/cached_maps.rs`. The simulator does not excuse this
wait, so a rare seed whose faults begin at the founding fails with it.
