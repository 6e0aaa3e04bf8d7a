# After a reset to an empty database, the extension deletes another table's rows

**Found by** a model tester of the connectors. After the reset, the connection ran `BEGIN IMMEDIATE; COMMIT`, and another client created the same
tables in another order. The connection's `DELETE FROM sessions` then emptied `orders`.

**Cause.** After a reset, the extension shows SQLite a schema cookie that it has not seen. It dropped that duty when SQLite wrote the first page of
the empty file, although such a statement need not check the cookie. The stored cookie later reached the value of the former schema.

**Fix.** That write only defers the new value to the next snapshot, and the value exceeds both the former cookie and those that were written
meanwhile. The fix is in the extension, which must be replaced.

**First attempt.** The commit's own read of the header lowered the remembered cookie to 0, so the deferred value was always 1. A model tester of the fix
lost rows with that after a second reset. Reads now follow the same rule as writes, and `reload_the_schema_after_each_reset` failed before they did.

**Test.** `cached_pages::reload_the_schema_after_a_reset_to_an_empty_branch` in the extension tests failed without the fix.
