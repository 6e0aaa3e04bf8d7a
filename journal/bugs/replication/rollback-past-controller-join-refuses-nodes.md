# Restored controllers refuse every node, and the status is healthy

**Found by** a model tester of [the guard against revived controllers](former-log-nodes-revive-controllers.md), which causes the refusal.

**Symptom.** All controllers were restored from copies that preceded a fourth one's joining. They refused every other node. SQL worked, but new nodes were not listed
and a key rotation stayed unconfirmed, while `cluster status` reported health.

**Cause.** The other nodes' maps name a controller that the restored ones never had, which is the evidence of a revival. The status comes from the query node's own, frozen map.

**Not fixed.** Undoing the guard lost, because revived controllers could then make storage nodes damage the successors' data. The documented remedy worked in three of three runs.

**Fix of the status.** It asks the controller's leader whether the query node's map belongs to another history, by the same check that refuses heartbeats.

**Test.** `report_controllers_that_were_restored_to_before_another_joined` in `crates/testing/simulator/tests/faults/cached_maps.rs`.
