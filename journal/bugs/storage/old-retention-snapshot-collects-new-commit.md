# An old retention snapshot collects a new commit after the log has lost a purge

**Found by** a model review of [the collector](../../decisions/collection-cost-follows-change.md#second-review). It is open, and exceeds the fault bounds.

**Symptom.** All log replicas return to disks that lack a branch's purge. The branch gets a commit, and the log stops before the storage nodes have fetched its retention snapshot.
They collect the commit, and its read gives `position_not_retained`.

**Cause.** A storage node continues with its cached snapshot when a fetch fails. That is safe only if the log never returns to an earlier state.

**Test.** `expect_failure_old_retention_snapshot_collects_a_branch_whose_purge_was_lost` in `crates/testing/simulator/tests/faults/old_log_disks.rs`.

**Attempt.** In a trial build, a node dropped its snapshots after a failed fetch. The test then kept its commit, and the storage node's tests of collection passed.
It was reverted after a reading of its other effects, which occur within the fault bounds:

- A node cannot tell a stopped log from a slow fetch. A large segment's collection follows a fetch with a timeout of 2 s, so a tenant whose fetch takes longer would never be collected.
- Each dropped snapshot must be transferred whole again, which makes that timeout more likely.

**Not built.** Each delivery could name its leader's term, and a node could withhold the snapshots of other terms until their next fetch. That changes a message, and no stored format.
