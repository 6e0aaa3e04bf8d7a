# An old disk revived a former membership whose tombstone was erased

**Found by** a model tester of the replication fixes.

**Symptom.** A group moved from A, B, C to A, D, E, and C was emptied. A rebooted from an old disk while D and E were down, formed a quorum with B, and reset them. A partition lost commits, and the controllers lost tenants.

**Cause.** Without [its tombstone](former-members-revive-old-log.md), C looked like a voter with a destroyed disk. A then waited for the member list, but took that from its old disk.

**Fix.** A log node starts on an empty directory only after a controller has sent it the map. C therefore reports its member list, and A waits for those nodes too.
An empty controller knows nothing, so heartbeats name the controllers of their sender's map. A collects them for 2 s, and waits for those of the newest map.
That list replaces `--join`, in which a removed controller or an alias had blocked the recovery, as a model tester of node identities found.

**Rejected.** Requiring the override whenever a voter is empty would end the automatic recovery from a power loss that destroys one disk.

**Test.** `revive_no_former_membership_whose_tombstone_was_erased` in `crates/store/replication/tests/groups/old_disks.rs`; `revive_no_former_controllers_after_one_of_them_was_erased` and
`recover_from_a_power_loss_that_destroys_the_disk_of_one_controller` in `crates/testing/simulator/tests/faults/controllers.rs`.

**Cost.** Heartbeats and statuses carry a list of addresses. That recovery of the controllers needs a running node of another role, and every controller that is neither draining nor lost.

The former controllers still revived if every node that reached A had a map from before the move, which was [fixed later](stale-map-revives-former-controllers.md).
