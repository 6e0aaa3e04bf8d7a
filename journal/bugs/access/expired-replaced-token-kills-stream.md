# A stopped statement made its WebSocket stream unusable

**Found by** a model tester of the token fixes, and one of SQLite. After a replaced token's expiry or a `close_cursor` had stopped a
query, every statement failed with `SQLITE_INTERRUPT`, `ROLLBACK` too.

**Cause.** Dropping a statement ends its session, which then reported autocommit, so the stream recorded no abort.

**Fix.** The stream remembers whether the call began in a transaction, aborts it, and restores the session's earlier state. A session
with temporary objects has no such state, and stays unusable.

**Test.** `keep_the_stream_of_a_request_that_its_token_stopped` and `keep_the_stream_of_an_interrupted_cursor` in the Hrana tests. The fix has no cost.
