# A PostgreSQL statement got a definite error, and was committed

Found by a model tester of PostgreSQL tenants.

## How it showed

A token expired while eight sessions inserted rows. Each got `28P01` for an `INSERT` that was committed.

## Cause

The proxy chose the SQLSTATE from the reason for ending the session alone, although a request was already with the backend.
Revocations, fences and memory kills took the same path.

## Fix

Every error that ends a session, on the owner and on a forwarding node, passes through `ProtocolState::send_fatal_error`. It
counts the requests that were passed on and the `ReadyForQuery` messages that the client was sent. If they differ, the SQLSTATE is
`08006`, and the message still names the reason.

## Options that lost

Waiting for the statement's result. It would be returned under a token that has ended.

## Test

`access::close_sessions_of_invalid_tokens` in `tests/system/postgres`, which had asserted the wrong code, and
`send_definite_errors_only_between_requests` in `protocol_state.rs`.

## Cost and limits

Clients see more unknown outcomes. After a `COPY FROM STDIN` in the extended protocol, the server has ignored one `Sync`, so that
session ends with `08006` even when it is idle.
