# A statement committed after Ctrl-C

**Found by** a model tester of the workflows. A `DELETE` committed after `pagefork sql` had exited.

**Cause.** A cursor's statement runs for 1 s after its reader has left, so that a query can stop without ending its session.

**Fix.** An autocommit write stops at once.

**Test.** `control_statements::stop_an_autocommit_write_when_its_cursor_is_closed` in the Hrana tests.

**Cost.** Closing the cursor of an unfinished autocommit write loses an HTTP stream's temporary objects.
A WebSocket stream that has some [keeps the delay](closed-write-cursor-kills-stream.md).
