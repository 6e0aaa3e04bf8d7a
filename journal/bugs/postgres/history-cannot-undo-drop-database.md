# No `previous_lsn` undid `DROP DATABASE`

Found by a model tester of reported behavior.

## How it showed

The newest entry's position had an invalid database. That of the `schema_change` lacked the commits of a session for which the statement had waited.

## Cause

The library reported the change from a hook that `dropdb()` calls before its wait. It announced the transaction only at its commit, after the invalidation.

## Fix

The hook waits for the database's sessions itself, and then reports and announces the change. The commit counts as no further change.

## Test

`branches::undo_the_drop_of_a_database` in `tests/system/postgres/`.

## Cost

The error `is being accessed by other users` lacks its `DETAIL` with the number of sessions.
