# Closing the cursor of a short write ended its stream

**Found by** a model tester of [an earlier fix](sql-commits-after-interrupt.md). In a WebSocket stream with a temporary table or
`defer_foreign_keys`, every later statement failed with `SQLITE_INTERRUPT`. No release had this for writes under 1 s.

**Cause.** That fix interrupts an autocommit write at once, which drops its connection. Such a session cannot be restored without it.

**Fix.** In these streams the write first had 1 s to finish again. It now stops at once, and
[the interrupt keeps the connection](interrupt-ends-stream-with-temporary-objects.md). That file names the test.
