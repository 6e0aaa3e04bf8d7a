# A backlog filled one log node's disk for good

**Found by** a model, in a simulated test of [log disk use](bug-log-disk-stays-used-after-purge.md).

**Symptom.** With the storage nodes down, a backlog of 220 MiB filled one follower's disk of 200 MiB. It stayed full after the backlog had drained, and the
partition failed when another log node stopped.

**Cause.** The follower's state held the backlog, so its snapshot did not fit, and the entries that trim the backlog did not fit either. The leader had no reason
to send its small snapshot, and the follower had no space for that.

**Fix.** A WAL with several segments creates no new one that would leave less than 16 MiB. When its last segment is full, a follower refuses entries. If it has accepted
none for 20 s and a new snapshot would fit in 16 MiB, the leader builds one and purges the first entry that the follower lacks. Raft then sends the snapshot, which frees the WAL.

Refusing entries and purging behind a snapshot are always safe in Raft. If the voters with space are no quorum, or [commits stall](bug-dead-voter-keeps-snapshot-reserve.md), the leader lets the followers' WALs take the last
16 MiB too, because nothing else could commit the trim.

| Other option (reasoned) | Why it lost |
|---|---|
| Replace the replica with a learner | It erases a voter's entries, and writes an identity file first |
| Refuse commits while any voter is low on space | One disk would stop the partition |
| Send no entries to any follower that is low on space | One whose snapshots fit can serve in that state indefinitely |

**Test.** `restore_a_follower_whose_disk_a_backlog_has_filled` in `crates/node/tests/faults/log_disk_use.rs`. Its first case was an expected failure.

**Cost.** Such a follower stops 16 to 32 MiB earlier. While it is stopped, the leader can write up to 16 MiB every 20 s. Appends carry one more flag.

**Open.** A catalog of over 16 MiB without its backlog does not fit, and neither does any once another program, or the WAL in such a stall, has taken that space.
`expect_failure_follower_loses_its_snapshot_reserve` shows the latter.
