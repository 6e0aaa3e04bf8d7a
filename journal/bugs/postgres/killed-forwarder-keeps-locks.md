# A killed forwarding node's sessions kept their locks for 8 s

Found by a model tester of the PostgreSQL engine. Another writer waited 7.4 s, and a running `INSERT` committed 5.5 s after its client had
lost the connection.

## Cause

The owner ended a forwarded session only when its renewals had stopped for 8 s.

## Fix

A `WatchSession` request is pending for the whole session. It is dropped with its RPC connection, and that ends the session.

## Options that lost

A renewal timeout of 3 s: a short stall of either node would end healthy sessions. Watching the request for response bytes, the first fix:
none is pending while the client does not read.

## Test

`sessions::end_sessions_with_the_connection_of_their_forwarder` and `sessions::end_session_of_slow_reader_with_its_forwarder` in `tests/system/postgres`.

## Cost and limits

The 8 s still apply if the connection does not close, as after a power loss.
