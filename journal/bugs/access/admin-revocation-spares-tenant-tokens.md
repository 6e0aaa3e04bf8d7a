# The tokens that a revoked admin token had created stayed valid

Found by a model tester of access control.

## Symptom

A named admin token with the role `full` created a tenant token, and was revoked. The tenant token still worked, and its list showed no creator.

## Cause

A token recorded only the tenant's tokens among its creators.

## Fix

A `full` token is the first creator of each token that it obtains, also from a tenant's creation or `token rotate`. Its revocation leaves its key's ID in the cluster's keys,
and a query node refuses every token with that creator.

A model tester found two defects in the first version. The requests of such an ended token had no audit event, because it was refused with its signature. And the list showed the admin token
as a `creator_id`, whose revocation also ended the tokens that it created later. The check is now part of the token's validity, and the list omits that ID.

## Rejected options

Ending these tokens with the key itself would let a routine rotation of the admin token stop applications.
A `provisioning` token is no creator: it obtains only new tenants' own tokens, and its replacement would otherwise lock out every customer that it has signed up.
A revocation and a replacement are the same request. The controller also applies that token's revocation by removing its key, as it does for a rotation of the admin token, so a query node cannot tell the two apart.
Ending those tokens needs a new entry in the controller's log, and a way for the operator to ask for it. `provisioned_token_outlasts_revocation.py` shows the case.

## Tests

`principals::revoke_the_tokens_that_a_full_admin_token_has_obtained`, `principals::audit_a_token_that_has_ended_with_its_admin_token` and
`principals::list_no_admin_token_as_a_creator` in the access tests.

## Cost

Each revoked `full` token stays in the cluster map, with about 10 bytes. The tokens of earlier releases have no such creator, and stay valid.
`token list` still shows a tenant's initial token after it has ended in this way, because no record names its creator.
