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

A deleted branch still hides the protected ones above it: `passwords::expect_failure_deleted_parent_hides_a_protected_ancestor`.
The check follows current parents only, so a detached fork and a fork whose parent was reset accept the password too: `tests/known_issues/promoted_password_opens_detached_fork.py`.
