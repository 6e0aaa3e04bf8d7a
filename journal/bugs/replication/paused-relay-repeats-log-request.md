# A paused relay applied an acknowledged reset again

Found by a model tester of durability.

## Symptom

A query node reached the log's leader through a follower, which was paused with a copy of a reset in its socket. The reset succeeded by
another route. When the follower resumed 20 minutes later, the reset applied again and replaced all later rows.

## Cause

The catalog forgets a client that is idle for 10 to 20 minutes, and could not tell a late copy from a new request.

## Fix

The catalog counts the times that it has forgotten idle clients. A request carries a value of this generation that its client learned
before sending it. It is first applied in that generation or later, so its outcome lasts through the next one. After that it is refused
with `OutcomeUnknown`. So is a generation that the log has not reached, which a forced recovery can cause.

The responses to lookups and records have the generation, and a client fetches it if its own is a minute old.
No clock takes part in the decision.

## Rejected options

- A deadline from the client's clock: a fast clock defeats it, and a slow one stops that node's writes.
- Closing idle connections leaves a copy that a paused process has already read.
- Never forgetting a client makes the state grow with each restart of a query node.

## Tests

`delayed_requests::apply_a_request_once_however_late_its_copy_arrives` in the catalog's tests.
`writers::accept_a_writer_that_was_idle_for_several_session_generations` in the scripted cluster faults checks that an idle client is not refused.

## Cost

A record takes one more lookup if it is a query node's first request to the partition for a minute, or since an unknown outcome.
Log records have a new command variant.
