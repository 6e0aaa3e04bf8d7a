# A purge freed no quota once history had been collected

**Found by** a model tester of the core.

**Symptom.** After the purge of an 8 MB fork, the next fork's write got `quota_exceeded` for 20 s.

**Cause.** Storage is the lower of the written and the measured bytes, and a purge lowered only the first.

**Fix.** A purge or an aborted stage also subtracts its bytes from the measurement, until measurements have fallen by as much. Whatever was collected since the
branch's first commit may have been its own history, and is not subtracted again.

**Rejected.** Subtracting everything that a branch ever wrote would let a tenant store without bound. Changing the measurement itself would last only until the next one.

**Test.** `release_a_purged_branch_once_after_history_was_collected` in `crates/store/catalog/tests/catalog/quotas.rs`.

**Cost.** Rules and snapshot V4, and 8 bytes for each branch with a commit.

## Rules V5: release the whole charge, and let it expire

**Problems.** If other history was collected during the branch's life, that many of its bytes were freed only by their collection: 15 commits counted
instead of 10. And a release ended only when a measurement fell. If other growth hid that fall, it stayed for good: 10 counted instead of 15.

| Option | Result |
|---|---|
| Sizes by timeline from storage nodes | Not built. A compressed block holds many timelines, and each measurement would list millions of them |
| Release the whole charge, for good | A tenant could store without bound |
| Release the whole charge for 100 to 200 s, up to one quota (chosen) | Both tests count exactly. A compressible branch is released by too much for that time |

A timeline with commits that have left the retention window keeps the former rule, because the collected history may be its own. A measurement now also
raises the written bytes to what it found, less the releases. The tests in `crates/store/catalog/tests/catalog/quotas.rs` run each history under both rules.

**Review.** The limit of one quota did not hold. When a new branch was compressed during an excessive release, the lower measurement was taken for the
collection of the purged branch. The new branch then seemed uncompressed, and its own release had no limit. Five such branches let a tenant store six quotas.
The account now records which part of a release is uncertain, and that part explains no decrease. The same history stops at two quotas.
Limiting all releases to one quota was rejected, because it would refuse a tenant whose jobs write and purge more than that between two collections.

**Second review.** That fix refused overlapping jobs that used 80% of the quota. The limit shortened their releases, so a measurement took the purged pages
for growth and raised the written bytes permanently. The account now records each whole release, and applies the limit only when it counts the bytes.
In a model of 180 workloads, those with refused writes fell from 7 to 0. If the written bytes already exceed the quota, because history was collected,
7 remain, against 27 under the former rules. Removing those needs sizes by timeline.

**Not covered.** Those timelines, and what small updates take beyond their charge, are released only by a later measurement.
