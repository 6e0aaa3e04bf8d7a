# A re-created tenant refused a key that had applied

**Found by** a model tester of the fix that [makes `tenant_not_found` final](refused-retry-applies-later.md), which caused it.

**Symptom.** A keyed fork applies. Its retry gets 404 while the tenant is deleted, and after the name's reuse 412 instead of the stored 201. Nothing applies twice.

**Cause.** The successor inherits the stored refusal, and the lookup finds that before the predecessor's outcome.

**Fix.** The lookup continues past an inherited refusal, and returns it only if no former tenant has another outcome. Filtering the keys when the
successor is created lost, because the creation would then depend on the predecessors' partitions.

**Test.** `keep_an_applied_outcome_after_a_refusal_and_the_reuse_of_the_name` in the REST tests.

**Cost.** A request with such a key takes one more lookup for each partition of a former tenant.
