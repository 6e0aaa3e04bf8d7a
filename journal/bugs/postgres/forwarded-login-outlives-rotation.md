# A forwarded PostgreSQL login outlived a key rotation

Found by a model tester of a production deployment.

## How it showed

Clients logged in slowly through a node that was not the owner. About a quarter of the `INSERT`s that they sent 10 s after the
admin token's rotation were committed.

## Cause

Only the forwarding node knew the token. It began to watch it after the login, in a race with forwarding the buffered statement.

## Fix

`OpenSession` carries the token, as a forwarded Hrana request does, and both nodes hold a
[`TokenLease`](delayed-login-outlives-revocation.md).

## Options that lost

Checking only on the forwarding node. Its bytes can wait for any time on the way to a paused owner.

## Test

`sessions::end_logins_of_invalid_tokens` in `tests/system/postgres`.

## Cost and limits

The message between nodes changes. Both nodes of a forwarded session ask the catalog every 3 s.
