# A token worked for up to 1 s after it had left `token list`

Found by a model tester of clients' recorded requests.

## Symptom

The list showed an earlier `expires_at` than the token's creation. In between, the token was unlisted and could commit.

## Cause

Only the signed token's expiry was rounded up to a whole second.

## Fix

The expiry is rounded before the token is registered.

## Tests

`principals::list_a_token_with_its_signed_expiry` in the access tests.
