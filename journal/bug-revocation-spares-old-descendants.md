# Revoking a token of 0.1.0 spared the tokens that it had created

The manual admitted it, and a model tester of the known issues reproduced it. It is fixed only in part.

## Symptom

After the upgrade, the revocation of a tenant's token returned 204, and a token that it had created under 0.1.0 still committed.

## Cause

Those tokens record no creator, and look like tokens that the admin token created in any release.

## Fix

The token that a tenant's creation or rotation returns has a computable ID. Its revocation is refused, with the advice to rotate, if its generation began under
the first rules version. The catalog cannot tell 0.1.0 from 35b8736, so this covers both.

The bug remains for further `tenant` tokens of 0.1.0. A revocation has only an ID, which shows neither the token's scope nor its age. Tokens that a `fork` token
created share its ID, and always ended with it.

## Rejected options

Ending every token without a creator silently stops the applications whose tokens the administrator created. Refusing every revocation in such a generation
keeps leaked `read` and `write` tokens valid, although their revocation is complete.

## Tests

`token_rotation::refuse_to_revoke_an_initial_token_whose_descendants_may_be_unknown` in the catalog's tests.
`tests/known_issues/revocation_spares_old_descendants.py` shows the rest.

## Cost

Such a token can be ended only by the administrator's `token rotate`. The catalog has a new record.
