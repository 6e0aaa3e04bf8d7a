# A purge freed no quota once history had been collected

**Found by** a model tester of the core.

**Symptom.** After the purge of an 8 MB fork, the next fork's write got `quota_exceeded` for 20 s.

**Cause.** Storage is the lower of the written and the measured bytes, and a purge lowered only the first.

**Fix.** A purge or an aborted stage also subtracts its bytes from the measurement, until measurements have fallen by as much. Whatever was collected since the
branch's first commit may have been its own history, and is not subtracted again.

**Rejected.** Subtracting everything that a branch ever wrote would let a tenant store without bound. Changing the measurement itself would last only until the next one.

**Test.** `release_a_purged_branch_once_after_history_was_collected` in `crates/catalog/tests/catalog/quotas.rs`.

**Cost.** Rules and snapshot V4, and 8 bytes for each branch with a commit.

**Not covered.** If other history was collected during the branch's life, that many of its bytes are freed only by their collection. An exact count needs sizes by timeline from storage nodes.
`expect_failure_collection_during_a_branch_delays_its_release` shows it.
