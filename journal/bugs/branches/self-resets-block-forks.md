# Resets of a branch to itself use up the limit on timelines

**Found by** a model tester, by reading the code. **Open.**

**Symptom.** After 100,000 such resets, or `max_branches` if that is more, forks get `quota_exceeded`, although no branch is restorable.

**Cause.** Each replaced timeline is an ancestor of the live one, and counts as retired.

**Options**, neither of which was built. Not counting ancestors would leave their memory unbounded. Merging timelines requires a rewrite of their layers.

**Test.** `expect_failure_expired_self_resets_block_forks`.
