# A request applied after its retry had been refused

Found by a model tester of branch history.

## Symptom

A `DELETE` waited in a paused query node. Its retry with the same key got 404, the job forked that name, and the first copy then purged the fork.

## Cause

The catalog stored only successes.

## Fix

It [stores final refusals](idempotency.md) too. 429 and 5xx are not final: clients repeat those under the same key, and such a retry is identical to a
delayed copy.

The bug remains for `tenant_not_found`, which the query node returns without a partition that could store it. A delayed copy can apply once the tenant
is created or undeleted. The controller would have to store that refusal and pass it to the name's next tenant, which was not built.

## Rejected options

Storing 429 would make `branch run` and the CI action fail for ten minutes after one.

## Tests

`idempotency::keep_a_refusal_as_the_outcome_of_its_key` in the catalog's tests. `tests/known_issues/missing_tenant_retry_applies_later.py` shows the rest.

## Cost

A client needs a new key after it has corrected the cause of a refusal. It is part of the third version of the catalog's rules.
