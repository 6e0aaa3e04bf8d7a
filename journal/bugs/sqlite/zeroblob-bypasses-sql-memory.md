# Reading a row allocated outside the memory limits

**Found by** a model tester of isolation. With `zeroblob()`, a read token exhausted a query node's memory.

**Cause.** SQLite expands such a value, and converts or terminates a text, only when it is read. That happened outside the coroutine, where
a new block has no owner. A failure there was read as an empty value.

**Fix.** Each step reads its row's values inside the coroutine. The blocks are charged, and a failure ends the statement before the row is
visited.
A response also reserves a value's encoded length before it writes it, because escaping can multiply a text by six.

**Test.** `sandbox::visit_no_row_whose_value_cannot_be_allocated` in the engine tests.

**Cost.** Each value is accessed twice, also in rows that the client does not request.
