# A follower's own snapshots took its snapshot reserve

**Found by** a model tester of [that reserve](backlog-fills-one-log-disk.md), in two of three runs.

**Symptom.** With three partitions, a follower that a backlog had filled stayed full, as before the reserve existed.

**Cause.** Only the WAL respects the reserve. Snapshots of two partitions' backlogs left under 3 MiB, and the third partition still held every WAL segment.

**Not built.** Refusing such a snapshot. When all disks are low on space, it can be the one that frees the WAL for the trim.

The reserve was reverted. `expect_failure_follower_fills_its_disk_reserve` in `crates/testing/simulator/tests/faults/log_disk_use.rs` shows the original bug.
