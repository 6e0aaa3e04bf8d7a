# A revoked token's holder kept access through a password

Found by a model tester of access control. A `write` token set the password of `postgres`. Eight seconds after its revocation and a rotation, an open session
and a new login both committed.

## Cause

Nothing connected a password to the token that set it.

## Fix

`postgres` has no password login. Each password's [origin](fork-password-opens-parent.md) has its token's principal and key ID. After a correct proof, the node
signs an equal token without an expiry, and gives the session that token's lease. The existing checks of revocation, keys and commits then apply unchanged.
A role's session passes its token on to the passwords that it sets.

Only a statement with a password changes the origin, and only if that verifier commits. Otherwise any `ALTER ROLE` of a valid token would revive a disabled password.

## Test

`passwords::disable_the_passwords_of_a_revoked_token`, `disable_the_passwords_of_a_retired_key` and `keep_the_passwords_of_an_expired_token`.

## Cost and limits

A role's session now waits during a log outage, as a token's does. In the first version it also needed the controllers' lease if an admin token had set its password.
A model tester found that this stopped applications during their outage, so `confirm_a_token_that_needs_no_admin_lease_without_a_controller` now tests the opposite.
A rotation locks applications out until their passwords are set again. Errors name the role, but the revocation's response does not.

A backup has no revocations, so a restore revives a disabled password (`tests/known_issues/restore_revives_revoked_password.py`). Passwords of earlier releases have no token.

## Why a restore still revives one

A revocation changes no page, and `TenantDescription` has no token state. Two backups that differ only in a revocation therefore give a restore the same input, so it must accept both passwords or neither.

| Option | Why it was not built |
|---|---|
| Refuse every password that a token of the source set | Each restore locks all applications out, and the upgrade does so for tenants that are already restored. `keep_own_passwords_after_a_restore` tests the opposite promise |
| Ask the source tenant at each login | It is gone after a purge or the loss of its cluster, which are the reasons for a restore |
| Back up the revoked IDs, the generation and the valid keys' IDs, and store them in the restored tenant | This is the exact fix for new backups. It changes the backup's format and the catalog's, and remains to be done |
