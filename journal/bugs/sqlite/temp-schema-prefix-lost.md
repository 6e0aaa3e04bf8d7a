# `CREATE TABLE temp.users` was dropped silently

**Found by** a model tester of SQLite. A client that closes its stream after each call created a temporary copy of a table. Its next
`DELETE` reached the permanent one.

**Cause.** The refusal of such a statement recognized only the keywords `TEMP` and `TEMPORARY`.

**Fix.** The session compares the temporary database's schema cookie before and after a `CREATE` or `ALTER`. The authorizer was rejected:
by SQLite's source, it reports `CREATE TRIGGER temp.name` on a permanent table as a change of `main`.

A statement in a cursor is not refused. A cursor's request cannot close its stream, so the object does outlive it.

**Test.** `refuse_session_state_that_the_close_would_discard` in `tests/system/sqlite/hrana`, whose new cases failed without the fix.

**Cost.** Two more pragmas for a schema change in a session with a temporary database.
