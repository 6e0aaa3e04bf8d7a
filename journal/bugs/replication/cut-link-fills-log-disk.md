# One cut link filled a log node's disk

**Found by** a model tester of the core.

**Symptom.** A follower was cut from one partition's leader. Other partitions' commits then filled its disk, and it did not recover when the link returned.

**Cause.** It never learned that its last entries of that partition were committed. It could not purge them, and they retained every later segment of the shared WAL.

**Fix.** Expired entries that a running replica has not applied are copied to the end of the WAL, as those of a waiting replica already were.

**Test.** `trim_the_wal_beside_a_running_replica_with_uncommitted_entries` in `crates/store/replication/tests/groups/disks.rs`.

**Cost.** Those entries are written once per window.

**Not covered.** A follower that was low on space still appended until its disk was full, if its snapshots did not fit.
That is [still open](backlog-fills-one-log-disk.md).
