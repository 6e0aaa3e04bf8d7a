# Revoking a token of 0.1.0 spared the tokens that it had created

The manual admitted it, and a model tester of the known issues reproduced it. It is fixed only in part.

## Symptom

After the upgrade, the revocation of a tenant's token returned 204, and a token that it had created under 0.1.0 still committed.

## Cause

Those tokens record no creator, and look like tokens that the admin token created in any release.

## Fix

The token that a tenant's creation or rotation returns has a computable ID. Its revocation is refused, with the advice to rotate, if its generation began under
the first rules version. The catalog cannot tell 0.1.0 from 35b8736, so this covers both.

For any other token of such a generation, the query node reads the audit log, where 0.1.0 recorded each new token's ID and creator. It revokes the token, and then
its descendants. Tokens that a `fork` token created share its ID, and always ended with it.

The bug remains if such an event is missing: the log evicts beyond 50,000 events, and 0.1.0 lost those that a dying query node had not delivered. No exact fix exists
for that. The stored state and the token are then the same as if the administrator had created it, and the revoked ID shows neither a scope nor an age.

## Rejected options

Ending every token without a creator silently stops the applications whose tokens the administrator created. Refusing every revocation in such a generation
keeps leaked `read` and `write` tokens valid, although their revocation is complete.

## Tests

`token_rotation::refuse_to_revoke_an_initial_token_whose_descendants_may_be_unknown` in the catalog's tests, and `revoke_descendants_from_the_audit_log` in the upgrade tests.
`tests/known_issues/revocation_spares_old_descendants.py` shows the rest.

## Cost

Such a token can be ended only by the administrator's `token rotate`. The catalog has a new record.
Every revocation takes one more request to the log. Until an upgraded tenant's first rotation, it also reads the tenant's audit events. Without the controller it
[revokes the token itself](bug-controller-outage-delays-revocation.md), and returns `outcome_unknown`. A new token's audit event has the field `creator_count`.
