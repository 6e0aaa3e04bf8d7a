# A forced recovery skipped the replay of a superseded commit

**Found by** two model testers, of the storage fixes (`recovery_keeps_expired_superseded_commit`) and of the cluster fixes (`recovery_fences_tenant_with_kept_fork`).

**Symptom.** The survivor's last commit had been superseded. If it was older than the retention, or was written to a TTL branch with a permanent fork, the recovered tenant was corrupt or fenced.

**Cause.** `find_common_lsn` skipped each commit whose base might have been collected. That is no evidence that the commit reached the storage nodes.

**Fix.** From rules version 3, the common LSN comes from [confirmations](bug-recovery-replays-from-collected-position.md) and trims. The estimates remain only to replay older logs.
A staged commit is replayed with its confirmed chunks while those are in the backlog.

**Rejected.** Skipping only to the surviving child's fork point mends one case, and still trusts a commit without evidence.

**Test.** `replay_a_superseded_commit_that_precedes_nested_forks`, `replay_a_superseded_commit_that_is_older_than_the_retention` and `replay_a_superseded_commit_whose_chunks_are_confirmed` in `crates/node/tests/faults/segment_replicas.rs`.

**Cost.** An unconfirmed commit that was not superseded is now replayed in those cases too, and its reads fail if the base has been collected.

**Not covered.** A staged commit cannot be replayed once a record after its stage's beginning has been trimmed. If it was superseded, its tenant is fenced or corrupt.
`accept_commits_of_other_tenants_if_a_recovery_fences_a_segment` builds that state. Dropping such a commit instead would lose it when it was acknowledged.
`expect_failure_superseded_staged_commit_fences_its_tenant` shows the fence. No test shows the corruption.
