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
