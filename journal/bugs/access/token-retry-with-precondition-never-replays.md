# A token creation with a tenant precondition was not replayed

**Found by** a model tester of the catalog.

**Symptom.** After the reuse of the tenant's name, every retry got 503.

**Cause.** The grant was resolved in the deleted tenant before the outcome was looked up.

**Fix.** `TenantNotFound` is followed by that lookup.

**Test.** `replay_a_token_creation_whose_precondition_names_a_former_tenant`.
