# After a refused `store_sql`, transactions committed their rolled-back savepoints

**Found by** a model tester of the clients. The node's request memory was full for a moment. For the next minute, Drizzle's transactions on that WebSocket
stored the writes of their failed nested transactions.

**Cause.** `@libsql/client` stores each statement before it runs it, and keeps a refused text in its cache. Each later `ROLLBACK TO` then failed in the
client, without a request.

**Fix.** Without memory, a stream or socket can store 16 KiB uncharged, so short requests of an open transaction run. Beyond that, a WebSocket is closed
with code 1013. Over HTTP, the refusal of a savepoint, its rollback or a pragma aborts the transaction.

**Cost.** That close ends the socket's other streams too.

**Test.** `refused_requests::store_a_savepoint_rollback_or_abort_while_request_memory_is_full` in the Hrana tests failed without the fix.
