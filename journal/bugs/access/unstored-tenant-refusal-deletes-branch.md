# An unstored `tenant_not_found` let a delayed copy delete a branch

A model tester found that, after 100 refused requests of a deleted tenant's token, a keyed purge got 404, and its copy applied after the undelete.

## Cause

The audit log's refusal limit returned `tenant_not_found` before the handler, which [stores that outcome](../replication/refused-retry-applies-later.md).

## Fix

Beyond that limit, a request with an `Idempotency-Key` gets 429 instead, which is not final.

## Rejected options

Running the handler would let such a token flood the audit log.

## Tests

`return_no_final_outcome_beyond_the_refusal_limit` in the REST tests.

## Cost

A client with such a token retries until its own limit. The error message includes the cause.
