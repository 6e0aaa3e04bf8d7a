# A request applied after its retry had been refused

Found by a model tester of branch history.

## Symptom

A `DELETE` waited in a paused query node. Its retry with the same key got 404, the job forked that name, and the first copy then purged the fork.

## Cause

The catalog stored only successes.

## Fix

It [stores final refusals](../../decisions/idempotency.md) too. 429 and 5xx are not final: clients repeat those under the same key, and such a retry is identical to a
delayed copy.

`tenant_not_found` has no partition that could store it, so the query node stores its key in the controller before it responds. The controller accepts a key only
while the tenant is not live and its name is not being changed. Before it creates or undeletes a tenant, it gives the name's keys to that tenant's partition as refusals.
Requests for live tenants still need no controller.

## Rejected options

Storing 429 would make `branch run` and the CI action fail for ten minutes after one.

## Tests

`idempotency::keep_a_refusal_as_the_outcome_of_its_key` in the catalog's tests. `refuse_a_key_of_a_deleted_tenant_after_its_undelete` and
`refuse_a_key_of_a_missing_tenant_after_its_creation` in the REST tests.

## Cost

A client needs a new key after it has corrected the cause of a refusal. It is part of the third version of the catalog's rules.
A keyed request for a missing tenant takes an entry of the controller's log. It gets 503 without the controller, and 429 beyond 1,024 keys for a name or
65,536 in all. The partition keeps the key for ten more minutes. The controller's third snapshot format has a new field.
