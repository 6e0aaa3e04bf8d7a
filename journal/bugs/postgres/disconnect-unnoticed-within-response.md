# A dead PostgreSQL client went unnoticed after a partial result

Found by a model tester of the fixes for PostgreSQL tenants.

## How it showed

A pipeline had a `SELECT` of 20 KB, an `UPDATE` that waited for a lock, and 700 KB of further requests. The `UPDATE` committed 12 s
after its client was killed.

## Cause

The relay's [probe](postgres-disconnect-unnoticed.md) fits only between two messages. PostgreSQL sends its buffer whenever it
has 8,192 bytes, and keeps the rest of the last message while the next statement runs.

## Fix

`message_boundaries.h` wraps the server's `putmessage` method. It flushes before a message that does not fit the buffer, and after
one that is larger than the buffer.

## Options that lost

Holding an incomplete message back in the relay. A row can have 1 GB, so some limit would remain.

## Test

The last two cases of `sessions::notice_disconnect_behind_unread_requests` in `tests/system/postgres`.

## Cost and limits

A result whose rows have just over 4 KB takes up to twice as many writes to the socket. The time was not measured.
