# A rotation with a reused `Idempotency-Key` was confirmed, but rotated nothing

Found by a model tester of access control.

## Symptom

A script with a constant key rotated the admin token, and later rotated the new one. The second response was 201, and the previous token still worked.

## Cause

The number that identifies a request to the controller omitted the key of the unnamed admin token. The controller also recognized a rotation for as long as its key existed.

## Fix

The number includes every token's key. A query node uses the former number only if the controller still has an outcome for it, so a retry across the upgrade applies once.
The new command `RotateTokenKey` recognizes a rotation for ten minutes. Old entries keep their command, and so their effect.

## Tests

`principals::separate_the_idempotency_keys_of_an_admin_token_and_its_successor` in the access tests, and the controller's
`repeat_a_rotation_only_within_the_retention_period`.

## Cost

A request of the unnamed admin token to the controller, such as a tenant's creation, takes one more read there if it has a key. That was not timed.
