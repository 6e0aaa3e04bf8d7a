# A WebSocket batch is not refused for a temporary table that hides a permanent one (open)

**Found by** a model tester of [that refusal](bug-committing-batch-loses-temporary-table.md). After `batch()` of `@libsql/client` had created
the temporary table, a `DELETE` emptied the permanent one. `migrate()` and temporary triggers escape the refusal too.

**Cause.** The refusal needs `close_stream` to arrive before the response, but these calls await the response first.

**No fix was tried.** The server could treat a stream's first batch with `BEGIN`, `COMMIT` and a conditional `ROLLBACK` as closing. That would
also refuse clients that keep the stream open.

**Test.** `tests/known_issues/websocket_batch_hides_table.py`, which is expected to fail.
