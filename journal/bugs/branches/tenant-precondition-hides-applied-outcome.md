# A tenant precondition hid the outcome of an applied request

**Found by** a model tester who checked a record of requests. After a tenant's name was reused, the retry of an applied purge with `Pagefork-If: tenant_id` got 412 "nothing was changed".

**Cause.** The query node checked the ID before it looked up the key. It did not store that refusal either, and a revocation answered `token_not_found` first.

**Fix.** If the key's outcome is in the expected tenant, it is replayed from there. Otherwise the refusal becomes the key's outcome. A revocation looks up its key first.
Skipping the check whenever an outcome exists lost: if that expired meanwhile, the request would apply to the successor.

**Test.** `keep_the_outcomes_of_requests_with_a_tenant_precondition` in the REST tests.

**Cost.** Such a refusal appends a record. The administrator's revocation with a key takes one more lookup.

**Token creations.** A model tester of this fix showed that their retries got 503, because the grant was resolved in the deleted tenant first. They now look up the key after
that failure: `replay_a_token_creation_whose_precondition_names_a_former_tenant`. While no tenant has the name, a retry of any change within the tenant gets `tenant_not_found`,
with or without a precondition. That copy applies nothing, and the stored outcome stays.
