# A forced recovery mixed superseded entries with their replacements

**Found by** a model tester of the storage fixes.

**Symptom.** The survivor was a former leader with a commit that no follower had received. After the recovery, its tenant was fenced, was corrupt, or showed half of a transaction.

**Cause.** The recovery assumed that the storage nodes' history extends the surviving one. They held a later leader's records at the same LSNs, and took the survivor's for duplicates.

**Fix.** Only committed records are delivered, so a tenant's last trimmed LSN is common to both histories, and every later record is in the backlog. `crates/store/catalog/src/recovery_tail.rs` replays
those records at new LSNs, on copies of their timelines that fork at the common LSN. The copies' fork points stay retained, for a second recovery from the same log.
The first version gave a copy the head of its last segment instead of the highest one, so cached reads missed a commit. The tester's case with two segments showed that.

**Rejected.** The uncommitted entries cannot be dropped, because they can include acknowledged commits. Truncating replicas would undo the commit of a stage whose chunks have left the backlog.

**Test.** `recover_from_a_log_whose_last_entries_were_superseded` in `crates/testing/simulator/tests/faults/segment_replicas.rs`.

**Cost.** A replayed head gets a new LSN, and the pages that the replay overwrote are kept while its branch exists. If a lost entry purged a branch that had been forked after its last trimmed commit,
or shortened the retention, the common position may have been collected. Reads that depend on it then fail.

**Later.** [Confirmations](recovery-replays-from-collected-position.md) shortened the tail, and replaced the [estimates of what was collected](../branches/recovery-keeps-expired-superseded-commit.md). Those entries list the remaining cases.
