# A dead PostgreSQL client's statement committed later

Found by a model tester of a production deployment.

## How it showed

A client sent a 400 KB pipeline whose first `UPDATE` waited for a lock, and was killed. The `UPDATE` committed when the lock was
released 15 s later.

## Cause

The relay was blocked in its write to the backend, and so never read the end of the client's connection. TCP queues that end
behind the unread bytes.

## Fix

While a request cannot be passed on, the relay sends the client an unchanged `ParameterStatus` every 200 ms. A closed socket
answers with a reset, and the next write fails. During `COPY FROM STDIN` it sends a notice every 2 s instead, because the source
of Go's lib/pq rejects a `ParameterStatus` there. The close of a forwarded session no longer waits for its unread bytes.

## Options that lost

Reading ahead into a buffer only moves the threshold. `POLLRDHUP` does not fire while the client's kernel still has bytes to send.

## Test

`sessions::notice_disconnect_behind_unread_requests` in `tests/system/postgres`.

## Cost and limits

psql prints the notice during a stalled `COPY`. Noticing the disconnect takes two intervals.
