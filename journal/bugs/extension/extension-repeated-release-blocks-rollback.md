# A repeated `RELEASE` made the extension's `ROLLBACK` fail while a cursor was open

**Found by** a model tester of [the interruptions after a failed `RELEASE`](extension-repeated-release-loses-writes.md).

**Cause.** `sqlite3_interrupt` sets a flag that SQLite clears only when no statement is active.

**Fix.** A progress handler interrupts the one statement. Running `ROLLBACK` from the trace callback lost, because the next write would commit at once.

**Cost.** The failed `RELEASE` also removes the application's progress handler. A cursor from before that failure has lost its snapshot, so writes get
`SQLITE_IOERR_LOCK` until it is closed, as after a failed `COMMIT`.

**Still open.** SQLite reads the handler's interval before it calls the trace callback. If the application has set another handler since the failure, or its
SQLite has `SQLITE_OMIT_PROGRESS_CALLBACK`, the extension still calls `sqlite3_interrupt`: `extension_repeated_release_blocks_rollback.py` in `tests/known_issues`.

**Test.** `drivers::roll_back_a_repeated_release_while_a_cursor_is_open` in the extension tests failed without the fix.
