# A forced recovery replayed from a collected position

**Found by** a model tester of the cluster fixes.

**Symptom.** The survivor failed with a commit in its backlog. A lost entry then shortened the retention, or purged a branch that had been forked after that commit. After the recovery, the branch gave `position_not_retained`.

**Cause.** The [replay of the log's tail](forced-recovery-commits-superseded-tail.md) built on the survivor's last trimmed LSN, which the storage nodes had collected. A trim was the only evidence that a record was committed, and follows it by about 15 s.

**Fix.** The leader appends `ConfirmLsns` with the LSNs that it has applied: at once after a pause, and otherwise every 100 ms. The recovery replays only what follows the last confirmed or trimmed LSN.

**Rejected.**
- Raft's commit index is stored only with the next entry, so the last commit of an idle log would always be replayed.
- Dropping the unconfirmed entries loses acknowledged commits that the survivor holds.
- Asking the storage nodes is exact only if they keep the term of each record, through repairs too, and makes the recovery wait for them. It was not built.

**Test.** `keep_a_confirmed_commit_whose_base_was_collected_after_a_lost_entry` in `crates/testing/simulator/tests/faults/segment_replicas.rs`.

**Cost.** Up to ten more log entries a second in a partition with commits or branch operations, and one LSN per tenant in the snapshot. The effect on speed was not measured.

**Not covered.** A commit of the survivor's last 100 ms is still replayed. If its base has been collected since, through a purge, an expired TTL or the end of the retention, its reads fail.
`tests/known_issues/recovery_replays_unconfirmed_commit.py` shows that. A log whose rules are still version 2 is recovered as before.

| Later option (reasoned, not built) | Why it lost |
|---|---|
| Acknowledge every commit after its confirmation, as for [staged commits](../replication/superseded-staged-commit-fences-its-tenant.md) | It adds a round trip to each commit. A survivor that fails between the two entries still needs the collected position |
| Collect nothing that a log member has not confirmed | One dead log node without a spare would stop collection, and fill the storage disks |
| Retain the bases of a former leader's last commits | It does not cover a follower, whose last entry no leader knows |

An exact fix needs each storage node to store the log's term boundaries before it collects, and the recovery to wait for those nodes.

**Why the log nodes alone cannot fix it.** The survivor's log ends in an unconfirmed commit C, and the other log disks are lost.

1. C was committed, and its base was collected later. Only keeping C at its LSN gives a readable branch.
2. C was superseded, and a later leader wrote another record at its LSN. Keeping C returns that record's pages, so it must be replayed or dropped.

The survivor's disk is the same in both. Replaying gives an error in the first, and keeping gives wrong pages in the second. Storage nodes differ between the two, but
store only the checksum of a segment's last record, which any later write replaces. A fix is therefore possible, with a new field in the manifest. It was not attempted.
