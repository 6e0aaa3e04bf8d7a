# A forced recovery replays from a collected position (open)

**Found by** a model tester of the cluster fixes.

**Symptom.** The survivor failed with a commit in its backlog. A lost entry then shortened the retention, or purged a branch that had been forked after that commit. After the recovery, the branch gives `position_not_retained`.

**Cause.** The [replay of the log's tail](bug-forced-recovery-commits-superseded-tail.md) builds on the survivor's last trimmed LSN, which the storage nodes have collected. The bug came with that replay.

**Decision.** The replay stays. Without it, a commit in flight at the leader's failure can silently corrupt a database. This bug needs a purge or a retention change among the lost entries, and reads fail with an error.

**Possible fix.** Replay only the entries past the survivor's commit index. The recovery's marker would have to carry that index, and the catalog would have to map it to each tenant's LSN.
The index is stored only with the next entry, so the last entry would still be replayed.

**Test.** `tests/known_issues/recovery_replays_from_collected_position.py` is an expected failure.
