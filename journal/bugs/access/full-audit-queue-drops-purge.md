# In a controller outage, one tenant's requests kept another's purge out of the audit log

Found by a model tester of access control.

## Symptom

While the controllers were paused, a `read` token sent 17,000 refused requests. Another tenant's purge then succeeded without an event.

## Cause

All tenants shared one queue, which dropped the newest event when it was full.

## Fix

A full queue evicts from the tenant or admin token with the most events, as the controller does. Within a tenant it evicts from the token with the most.

## Tests

`evict_only_the_events_of_the_token_that_has_the_most` in `event_buffer.rs` of the query node.
