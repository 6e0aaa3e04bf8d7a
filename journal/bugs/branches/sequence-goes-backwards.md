# A fork or a takeover repeated committed sequence values

Found by a model tester of PostgreSQL tenants.

## How it showed

After a failed `INSERT` into a `serial` table, another session committed `SELECT nextval()` 20 times. A fork then returned 1
again.

## Cause

`nextval` writes one WAL record for 32 values. If the transaction that wrote it fails or stays open, nobody flushes it, because
the transactions that take the other values write no WAL. A local server's WAL writer closes that gap within a second, and only a
crash exposes it. Here every fork did.

## Fix

`session_hooks.c` notes that a transaction calls `nextval`, and flushes all inserted WAL before it commits. With a transaction ID,
it forces a synchronous commit instead.

## Options that lost

- Flushing in `pagefork_lsn()` and before a fork leaves takeovers and forks at a timestamp wrong.

- Giving each such transaction an ID makes every `SELECT nextval()` a commit in the log.

## Test

`sequences::keep_committed_values_in_forks` in `tests/system/postgres`. `sequences::commit_at_wal_boundaries` checks the flush
at the end of a WAL page.

## Cost and limits

A transaction that only calls `nextval` waits for the log if any WAL is unflushed. As in PostgreSQL, a value whose transaction did
not commit can be returned again.
