# A forced recovery skipped the replay of a superseded commit

**Found by** two model testers, of the storage fixes and of the cluster fixes.

**Symptom.** The survivor's last commit had been superseded. If it was older than the retention, or was written to a TTL branch with a permanent fork, the recovered tenant was corrupt or fenced.

**Cause.** `find_common_lsn` skipped each commit whose base might have been collected. That is no evidence that the commit reached the storage nodes.

**Fix.** From rules version 3, the common LSN comes from [confirmations](../storage/recovery-replays-from-collected-position.md) and trims. The estimates remain only to replay older logs.
A staged commit is replayed with its confirmed chunks while those are in the backlog.

**Rejected.** Skipping only to the surviving child's fork point mends one case, and still trusts a commit without evidence.

**Test.** `replay_a_superseded_commit_that_precedes_nested_forks`, `replay_a_superseded_commit_that_is_older_than_the_retention` and `replay_a_superseded_commit_whose_chunks_are_confirmed` in `crates/testing/simulator/tests/faults/segment_replicas.rs`.

**Cost.** An unconfirmed commit that was not superseded is now replayed in those cases too, and its reads fail if the base has been collected.

**Later.** A staged commit whose chunks have been trimmed is [dropped unless it is confirmed](../replication/superseded-staged-commit-fences-its-tenant.md).

**Test setup.** These tests imitate an uncommitted entry by rolling back every log disk, so they disable confirmations: a leader confirms only committed entries.
`fence_only_the_tenant_whose_confirmed_commit_was_superseded` keeps the setup with confirmations. That exceeds the failure bounds, and must give an error for that tenant alone.
