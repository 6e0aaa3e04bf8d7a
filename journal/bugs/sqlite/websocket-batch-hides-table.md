# A WebSocket batch was not refused for a temporary table that hides a permanent one

**Found by** a model tester of [that refusal](committing-batch-loses-temporary-table.md). After `batch()` of `@libsql/client` had created
the temporary table, a `DELETE` emptied the permanent one. `migrate()` and temporary triggers escaped the refusal too.

**Cause.** The refusal needed `close_stream` to arrive before the response, but these calls await the response first.

**Fix.** A stream's first request counts as its last if it is a batch that ends as those calls do: `COMMIT`, `ROLLBACK`, and for `migrate()`
`PRAGMA foreign_keys=on`. The calls then give the same results over both transports. A WebSocket has no header that names its client.

**Cost.** A Hrana client that begins a stream with such a batch, and needs its temporary trigger or hiding table afterwards, must send another
request first.

**Test.** `control_statements::refuse_a_javascript_batch_that_hides_a_table` in the Hrana tests.
