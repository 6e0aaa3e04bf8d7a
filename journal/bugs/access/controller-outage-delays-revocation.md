# A controller outage delayed or split a revocation

Model testers of the successive fixes found three bugs in the revocation of [a token of 0.1.0](revocation-spares-old-descendants.md). No release had them.

## Symptom and cause

The handler read the token's descendants from the controller's audit log. Without a controller, the revocation began after 10 s, and never if its client
disconnected first.

The next version appended the revocation after at most 1 s, and those of the descendants later. A disconnect between the two steps then left the
descendants valid, and a descendant could revoke its creator while the controllers paused.

## Fix

The second step is gone. A revocation is one record, in which the catalog also checks that the caller is no descendant. That of a token whose descendants may
not record it is refused.

## Rejected options

A spawned task survives a disconnect, but not a crash of the query node.

## Tests

`revoke_only_tokens_whose_descendants_are_known` in the upgrade tests.

## Cost

Without a controller, the revocation of a token from before the upgrade gets 503. `token rotate` still works then.
