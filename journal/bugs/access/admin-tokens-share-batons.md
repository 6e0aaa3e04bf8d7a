# One admin token committed another's transaction

Found by a model tester of commits.

## Symptom

A named admin token sent `COMMIT` with the baton of another's HTTP stream, and it succeeded.

## Cause

A baton is bound to its principal, and every admin token was `Principal::Admin`.

## Fix

An admin token's principal has its key's ID.

## Tests

`principals::refuse_the_baton_of_another_admin_token` in the access tests.

## Cost

The batons that an admin token got before the upgrade are refused with `BATON_INVALID`.
