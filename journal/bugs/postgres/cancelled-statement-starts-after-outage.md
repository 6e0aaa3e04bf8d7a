# A statement that was cancelled during a log outage started afterwards, and committed

Found by a model tester of reported behavior.

## How it showed

A `DELETE` and its cancel request were sent during an outage. When the log returned, the statement ran in full.

## Cause

The proxy holds a request until the token is confirmed. It signalled the backend at once, and an idle backend ignores `SIGINT`.

## Fix

While it holds the request of an idle backend, the proxy sends `SIGUSR2`. The library then fails that request's first statement with 57014 before it executes.
A `SIGINT` after the request would race with a short statement. A cancel request that overtakes its statement on the way to the owner still has no effect, as on a local server.
A second model tester found that a held `Parse` ended the cancellation, so that now fails too.

## Test

`sessions::cancel_held_statements_during_a_log_outage` in `tests/system/postgres/`.
