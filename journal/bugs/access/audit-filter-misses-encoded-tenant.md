# The spelling of a URL hid a request from its tenant's audit log

Found by a model tester of isolation.

## Symptom

A purge through `/v1/tenants/%61cme/` was filed under `%61cme`. 600 `&` characters pushed `purge=true` out of the recorded action.
A related suspicion proved true: a revoked token could add events without limit, and so evict those of its own earlier actions.

## Cause

The middleware recorded the raw URL, which the handlers decode. It recorded every token with a valid signature, and no quota applies to a revoked one.

## Fix

The path and each parameter are decoded, encoded in one form, and truncated separately. A node records 100 requests of an expired or revoked token,
and refuses later ones before they reach a handler. The count restarts with the node, or when the token leaves its cache.

## Rejected options

Counting only responses with 401 misses a revoked token's 400 and 403. Recording none of its requests hides that a leaked token is in use.

## Tests

`audit::normalize_the_path_and_query_of_an_event` and `audit::limit_the_events_of_a_revoked_token` in the access tests.

## Cost

Later refusals of such a token appear only in the metrics.
