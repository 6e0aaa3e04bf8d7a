# A job's token obtained another job's token by repeating its `Idempotency-Key`

Found by a model tester of access control.

## Symptom

A `run` token sent the key and the body with which its `fork` token had created another job's token, and got that token, without an expiry.
A second administrator's `tokens/rotate` with an equal key returned the first one's token, and revoked nothing.

## Cause

The catalog and the controller separated keys by the token's ID. All tokens that descend from a `fork` token share that ID, and admin tokens have none.

## Fix

Under the new rules, the catalog derives a key from the whole principal, and the controller keeps a refusal for each principal. The catalog also looks up the former key, so a retry
across the upgrade applies once. The outcomes from before an upgrade therefore stay shared until they expire, ten minutes later.
Two tokens that differ only in their expiry are one principal, so a repeated creation never signs an expiry later than the caller's.

## Tests

`principals::separate_the_idempotency_keys_of_tokens_with_one_id` and `principals::separate_the_idempotency_keys_of_admin_tokens` in the access tests.
`replay_the_outcomes_of_shared_key_spaces_after_an_upgrade` in the catalog's tests covers the upgrade.

## Cost

A rule of the catalog, and a second lookup in memory for each request with a key.
