# A `metrics` token evicted every administrator's events from the audit log

Found by a model tester of access control.

## Symptom

After 51,000 refused requests of a `metrics` token, another administrator's purge was no longer in the audit log.

## Cause

All admin tokens had one share of the log.

## Fix

Each admin token's key has one share for its actions, and one for its reads.

## Tests

`principals::evict_only_the_audit_events_of_the_admin_token_that_has_the_most` in the access tests.
