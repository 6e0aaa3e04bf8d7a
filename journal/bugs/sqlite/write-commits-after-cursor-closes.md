# A write committed after its cursor's `close_cursor` had been acknowledged

**Found by** `control_statements::stop_an_autocommit_write_when_its_cursor_is_closed`, which failed once in a full run on a busy machine.

**Cause.** [An autocommit write stops at once](sql-commits-after-interrupt.md) when its reader leaves, but two races remained. Which of them the failures took was not established.

- The cursor checked for its reader, yielded, and only then marked its statement as a write. A reader that left in between gave the write the delay of a query.
- The WebSocket acknowledged `close_cursor` before the cursor's task had reacted, and that task could still send a commit.

**Fix.** The cursor marks the write before it checks for its reader. `close_cursor` is acknowledged only after such a write has ended.

**Test.** That test is unchanged, and does not force either race. Run 16 at a time beside each other, the former build failed it 4 times in 160, and the fixed one never.

**Cost.** The acknowledgement waits for the interrupt of a running autocommit write.
