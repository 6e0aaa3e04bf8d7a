# A cancel request over TLS reported a failure

Found by a model tester of a production deployment. libpq 17 and later reported "unexpected eof while reading", although the statement was
cancelled.

## Cause

The node closed the connection without `close_notify`.

## Fix

It shuts the stream down after a cancel request, and at the end of a session.

## Test

`access::require_tls` in `tests/system/postgres`.

## Cost and limits

None.
