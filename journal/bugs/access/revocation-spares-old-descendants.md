# Revoking a token of 0.1.0 spared the tokens that it had created

The manual admitted it, and a model tester of the known issues reproduced it.

## Symptom

After the upgrade, the revocation of a tenant's token returned 204, and a token that it had created under 0.1.0 still committed.

## Cause

Those tokens record no creator, and look like tokens that the admin token created in any release.

## Fix

A revocation is one record, and succeeds only if it is certain to end every descendant. Otherwise it changes nothing, and advises a rotation.

| Token of a tenant that has not rotated since the upgrade | Revocation |
|---|---|
| Created after the upgrade. Its ID has a separate generation | Applies, without the controller too |
| Older, and its audit event shows `read`, `write` or `fork`. What a `fork` token creates shares its ID | Applies. It gets 503 without the controller |
| Any other: it has tenant scope, or its event is lost | 400 |

The catalog cannot tell 0.1.0 from 35b8736, so this covers both. There were two more cases, of which a model tester of the upgrade reproduced the first. A tenant that 0.1.0 restored from a backup has a
random generation, and was taken for a rotated one. Repeating a revocation of 0.1.0 returned 204, although its descendants were valid.

## Rejected options

The first fix looked up the descendants in the audit log, and revoked them in a second step. It missed those whose events were lost, and
[could be interrupted](controller-outage-delays-revocation.md). One record with all their IDs would have ended only the latter.
Ending every token without a creator silently stops the applications whose tokens the administrator created. Refusing every revocation of an older token
keeps leaked `read` and `write` tokens valid, although their revocation is complete.

## Tests

`token_rotation.rs` in the catalog's tests, and `revoke_only_tokens_whose_descendants_are_known` in the upgrade tests. None has a restored tenant of 0.1.0.

## Cost

Only the administrator's `token rotate` ends a token of the last row. Every revocation takes one more request to the log. The catalog's rules have version 4.
