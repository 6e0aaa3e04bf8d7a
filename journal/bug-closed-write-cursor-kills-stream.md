# Closing the cursor of a short write ended its stream

**Found by** a model tester of [an earlier fix](bug-sql-commits-after-interrupt.md). In a WebSocket stream with a temporary table or
`defer_foreign_keys`, every later statement failed with `SQLITE_INTERRUPT`. No release had this for writes under 1 s.

**Cause.** That fix interrupts an autocommit write at once, which drops its connection. Such a session cannot be restored without it.

**Fix.** In these streams the write again has 1 s to finish, so it can commit after its cursor was closed. Continuing without the
temporary objects lost: a later statement could change a permanent table of the same name.

**Still open.** A statement that outlasts the delay ends such a stream, as in the last release.

**Tests.** `control_statements::keep_temporary_tables_when_the_cursor_of_a_short_write_is_closed` in the Hrana tests.
`tests/known_issues/interrupt_ends_stream_with_temporary_objects.py` shows the open bug.
