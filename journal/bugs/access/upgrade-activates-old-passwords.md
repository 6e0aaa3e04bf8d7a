# An upgrade turned passwords without effect into credentials

Found by a model tester of access control. After an upgrade from 0.1.0, a client without a token logged in with a password that a development script had set.

## Cause

The first login of a role published every verifier of `pg_authid`.

## Fix

A branch without the directory of verifiers has never accepted a password. Its first publication records that, and from then on it publishes only passwords with an
[origin](fork-password-opens-parent.md). A tenant setting lost, because it would lock out the tenants that already use role logins.

## Test

`passwords::accept_only_the_passwords_that_an_earlier_release_accepted` in `tests/system/postgres`.

## Cost

A password must also be set again if a release with role logins set it on such a branch, and no role has tried to log in since.
