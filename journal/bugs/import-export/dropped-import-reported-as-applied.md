# The retry of an import that a forced recovery had dropped got 200

**Found by** a model tester of [an earlier fix](../replication/superseded-staged-commit-fences-its-tenant.md). No release had it.

**Symptom.** An import with an `Idempotency-Key` got `outcome_unknown`. After a forced recovery its retry succeeded, and the branch was empty.

**Cause.** The recovery dropped the commit, and kept its key's outcome.

**Fix.** The recovery removes the outcomes of the commits that it drops, so the retry imports again.

**Rejected.** Storing an error instead would make the client choose a new key.

**Test.** `drop_only_an_unconfirmed_staged_commit_and_its_dependents_in_a_recovery` in `crates/store/catalog`.

**Cost.** None. A fork or reset after the dropped commit still exists, so it keeps its outcome.
