# A backlog fills one log node's disk for good (open)

**Found by** a model, in a simulated test of [log disk use](../storage/log-disk-stays-used-after-purge.md).

**Symptom.** With the storage nodes down, a backlog of 220 MiB filled one follower's disk of 200 MiB. It stayed full after the backlog had drained, and the
partition failed when another log node stopped.

**Cause.** The follower's state held the backlog, so its snapshot did not fit, and the entries that trim the backlog did not fit either. The leader had no reason
to send its small snapshot, and the follower had no space for that.

**Attempt (f4d38ef, reverted).** A WAL with several segments creates no new one that would leave less than 16 MiB. When its last segment is full, a follower refuses entries. If it has accepted
none for 20 s and a new snapshot would fit in 16 MiB, the leader builds one and purges the first entry that the follower lacks. Raft then sends the snapshot, which frees the WAL.

Refusing entries and purging behind a snapshot are always safe in Raft. If the voters with space are no quorum, or [commits stall](dead-voter-keeps-snapshot-reserve.md), the leader lets the followers' WALs take the last
16 MiB too, because nothing else could commit the trim.

| Other option (reasoned) | Why it lost |
|---|---|
| Replace the replica with a learner | It erases a voter's entries, and writes an identity file first |
| Refuse commits while any voter is low on space | One disk would stop the partition |
| Send no entries to any follower that is low on space | One whose snapshots fit can serve in that state indefinitely |

**Why it was reverted.** It passed the simulated case. On real processes it [stopped a partition beside a dead voter](dead-voter-keeps-snapshot-reserve.md), which took a
second heuristic to correct, and with backlogs in three partitions the follower [still stayed full](own-snapshots-take-snapshot-reserve.md).

**Test.** `expect_failure_follower_fills_its_disk_reserve` in `crates/testing/simulator/tests/faults/log_disk_use.rs` shows the bug.
