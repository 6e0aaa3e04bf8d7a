# A slow PostgreSQL login outlived its token

Found by a model tester of a production deployment.

## How it showed

A client logged in with `post_auth_delay=22`. It read and deleted a row 20 s after its token's revocation.

## Cause

The token's watchers started only after the login, and the revocation check slept 3 s first. Nothing waited for a check: a node
that was paused or could not reach the log went on relaying.

## Fix

A `TokenLease` covers a session from its authentication, through routing, the instance's start and the login. The owner passes a
request or response on only if the node's keys are current and accept the token, and a revocation check that began in the last 4.5
s has passed. Otherwise it holds the bytes. A client that disconnects during the login releases its permit and its backend.

## Options that lost

- Overriding `post_auth_delay`. A lock or a recovery delays a login as well.

- Ending a session whose check fails. Sessions are promised to wait through a log outage.

## Test

`sessions::end_logins_of_invalid_tokens` and `sessions::confirm_tokens_after_a_pause_of_the_owner` in `tests/system/postgres`.

## Cost and limits

Each relayed chunk costs two lookups in the token cache.

All sessions share the WAL, so one session's commit record cannot be withdrawn. A statement that began under a valid token, on an
owner that is then paused or cut off from the log, can still commit when the owner returns.
