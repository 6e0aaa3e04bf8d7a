# A protected branch's password opened a fork of its fork

Found by a model tester of the PostgreSQL fixes. A password was set on `staging`, and the older, protected `main` was reset from it. A fork of `main` refused the password,
but a fork of that fork accepted it.

## Cause

The [check of an inherited password](fork-password-opens-parent.md) assumed that a branch cannot have a password that was set on a newer one. It also ended at the first older ancestor,
so a fork of any older branch that was reset from `main` accepted the password too.

## Fix

An older ancestor counts as having the password if it was reset after the creation of the password's branch. If that branch is gone, any reset counts.
In a restored tenant every ancestor counts, because its IDs no longer give that order.

## Test

`passwords::refuse_a_password_that_a_reset_gave_to_a_protected_branch` in `tests/system/postgres`.

## Cost

The check does not know a reset's source, and refuses in doubt. If a branch between the password's and the fork was reset from a protected branch that counts, the fork needs a new password.

A deleted branch still hid the protected ones above it, and a detached fork and a fork whose parent was reset accepted the password too.
[Protection epochs](../../decisions/protection-epochs.md) replaced this check, and fixed those. Their test is `passwords::refuse_a_promoted_password_after_removals_and_a_restore`.
