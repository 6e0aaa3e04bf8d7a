# One branch with a short TTL made a backup unrestorable

**Found by** a model tester of the operator's tools.

**Symptom.** With 4,000 branches, 100 ms per request and one TTL of 3 s, every restore failed with `timeline_id=N has no branch`.

**Cause.** A TTL started with the step that named its branch, and the later steps that set parents refuse a branch that has expired.

**Fix.** No branch of an incomplete tenant expires, and the last step starts every TTL again.

**Rejected.** Skipping the missing branch would restore a tenant without it.

**Test.** `start_ttls_at_the_end_of_a_restore` in `crates/store/catalog/tests/catalog/backups.rs`.

**Cost.** Rules V4. The last step visits every branch in one entry.
