# A tenant precondition hid the outcome of an applied request

**Found by** a model tester who checked a record of requests. After a tenant's name was reused, the retry of an applied purge with `Pagefork-If: tenant_id` got 412 "nothing was changed".

**Cause.** The query node checked the ID before it looked up the key. It did not store that refusal either, and a revocation answered `token_not_found` first.

**Fix.** If the key's outcome is in the expected tenant, it is replayed from there. Otherwise the refusal becomes the key's outcome. A revocation looks up its key first.
Skipping the check whenever an outcome exists lost: if that expired meanwhile, the request would apply to the successor.

**Test.** `keep_the_outcomes_of_requests_with_a_tenant_precondition` in the REST tests.

**Cost.** Such a refusal appends a record. The administrator's revocation with a key takes one more lookup.
