# After a forced recovery, one fenced tenant stopped its partition

**Found by** a model tester of the cluster fixes.

**Symptom.** The surviving log ended in a superseded commit on a TTL branch that had a TTL fork. Its tenant was fenced, and no tenant of the partition could commit.

**Cause.** `find_common_lsn` raised the common LSN past that commit to protect a fork that the recovery purges anyway. `check_divergence` then took the fence as proof that a complete log exists elsewhere.

**Fix.** Only ancestors of branches without a TTL raise the common LSN. A fenced segment does not stop the partition if its backlog spans the tenant's first forced recovery.

**Rejected.** Disabling the check for every recovered tenant would leave it off for good, also when old log disks return much later.

**Test.** `replay_a_superseded_commit_that_precedes_nested_forks` and `accept_commits_of_other_tenants_if_a_recovery_fences_a_segment` in `crates/testing/simulator/tests/faults/segment_replicas.rs`.

**Later.** LSNs marked only a tenant's first recovery, so a fence that a later one caused still stopped the partition. The check now uses the last LSN that survived the latest
recovery. `accept_commits_of_other_tenants_if_a_second_recovery_fences_a_segment` failed before.
