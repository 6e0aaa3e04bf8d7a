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

Passwords of earlier releases have no token.

## A restore revived a disabled password

A revocation changes no page, and a backup had no token state. Two backups that differed only in a revocation gave a restore the same input.

| Option | Result |
|---|---|
| Refuse every password that a token of the source set | Each restore would lock all applications out |
| Ask the source tenant at each login | It is gone after a purge or the loss of its cluster, which are the reasons for a restore |
| Store the revocations of the restored backup | Not enough: a leaked token is typically revoked after the last good backup |
| Store the newest known revocations in the restored tenant | Built |

A manifest has the tenant's valid generations and revoked IDs, and its fingerprint covers them. The IDs and retirement times of the keys are in the root, because an
unchanged tenant keeps its manifest. No salt is stored. A restore adds the revocations of the live source and of the newest backup of the same tenant, and passes on what that tenant has itself inherited.
The first version let a newer source replace an older one. A model tester found that a forced recovery then revived a password, and that a new cluster's tenant with the source's ID hid the warning about an old backup.
The backup also has the time that dates passwords without an origin. A restore used to reset it, which let such a password open the forks of a protected branch.

The test is `passwords::keep_passwords_disabled_after_a_restore`. The revoked IDs are inline, at up to 10 bytes each, so a tenant at its limit of a million adds about 9 MB to each of its manifests.
A revocation that only a lost cluster knew is still lost.
