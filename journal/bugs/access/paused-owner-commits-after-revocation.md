# A statement committed after its token was revoked

Found by a model tester.

## How it showed

A branch's owner was paused while a statement ran, and the token was revoked through another node. When the owner resumed 11 s later,
the statement committed.

## Cause

The proxy confirmed the token for requests and responses. The WAL takes another path, through the page file system.

## Fix

Before its commit record, a backend calls the node. The node identifies the session by the caller's process ID, and answers once the
token is confirmed or refused. It also refuses a backend that it has sent `SIGTERM`. A refusal aborts only that transaction.

## Options that lost

- Holding WAL until all tokens are confirmed. WAL is shared, so discarding one commit record means killing the instance.
- A timer in the backend. It would end sessions during a log outage, which they must outlast.

## Test

`sessions::refuse_commit_after_a_pause_of_the_owner` in `tests/system/postgres`.

## Cost and limits

One FUSE request for each writing transaction. A commit that was authorized before a pause needed
[a further fix](authorized-commit-outlasts-revocation.md).
