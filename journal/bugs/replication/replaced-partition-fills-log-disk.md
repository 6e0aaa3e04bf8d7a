# A partition that had left the map filled a log node's disk

**Found by** a model tester of the founding fixes. The controller replaced a partition without tenants during an upgrade. One of its members was
later removed, and another rebooted. That node's WAL then kept every write, in a cluster that reported no problem.

**Cause.** The group of a [replaced partition](new-partition-on-dead-node-blocks-tenants.md) stays on its members, and no drain moves it. After the
reboot it waited for the removed voter. A replica without a quorum purges nothing, and its oldest entry kept all later segments of the shared WAL.
The partitions that a forced recovery of the controller forgets have the same empty member list.

**Fix.** Compaction appends the expired entries of such a group to the WAL again, which frees their segments. The log and the format do not change.
The window for this is at least three times the size of those entries, which bounds the added writes.

**Rejected.** Erasing a group that the map lacks. A rolled-back map or controller also lacks partitions, and their logs hold the only catalog of their tenants.

**Test.** `disks::trim_the_wal_beside_a_waiting_group_without_members` in `crates/store/replication/tests/groups`, which failed without the fix.

**Cost.** The group's snapshot and last entries stay on the disk, and a waiting replica keeps logging that it waits.
