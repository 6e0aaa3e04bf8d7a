# A follower's own snapshots take its snapshot reserve (open)

**Found by** a model tester of [that reserve](bug-backlog-fills-one-log-disk.md), in two of three runs.

**Symptom.** With three partitions, a follower that a backlog had filled stayed full, as before the reserve existed.

**Cause.** Only the WAL respects the reserve. Snapshots of two partitions' backlogs left under 3 MiB, and the third partition still held every WAL segment.

**Not built.** Refusing such a snapshot. When all disks are low on space, it can be the one that frees the WAL for the trim.

`expect_failure_follower_loses_its_snapshot_reserve` in `crates/node/tests/faults/log_disk_use.rs` shows the resulting state. It takes the reserve by shrinking the disk.
