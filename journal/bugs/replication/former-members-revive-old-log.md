# One old disk revived a former membership

**Found by** a model tester of durability, once on a log partition and once on the controllers.

**Symptom.** A group moved from A, B, C to A, D, E while B was down. A rebooted from a copy that preceded the move, and B returned while D and E
were absent. A and B elected a leader, which erased D and E. A partition lost a commit and a fork. The controllers lost a tenant, and gave its ID,
and with it its rows, to the next one.

**Cause.** A rebooted replica was verified once all voters of the latest membership that it heard of had responded. That was the obsolete
membership. C had dropped its replica by design, and counted as the one bad disk that the bounds allow.

**Fix.** An erased replica leaves a tombstone with the log ID of the membership that allowed the erasure, and a tombstone beyond the longest log
keeps the others waiting. If a voter's address has no replica at all, the nodes of the member list must respond too.
[replica-generations.md](../../decisions/replica-generations.md) has the argument, the options that lost, and the costs.

Writing the test showed a hang beside it: a disk that names only nodes that are gone never found the current members. A leader now gives its address
when it asks for a status.

**Tests.** `old_disks::revive_no_former_membership` and `old_disks::rejoin_from_a_disk_that_names_only_former_members` in `crates/store/replication`
failed before the fix. The model in `fence/model.rs` finds the loss without tombstones.

**Limit.** If the former member's directory has been emptied as well, two of the former membership's three disks are bad. A log node still
waits, because its member list comes from the controller. A controller takes the list from its old disk, and cannot tell.
