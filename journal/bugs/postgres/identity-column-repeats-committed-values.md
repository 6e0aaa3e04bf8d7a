# A fork repeated committed values of an identity column

Found by a model tester of PostgreSQL instances.

## How it showed

A rolled-back transaction wrote the sequence's WAL record, and later ones inserted into an unlogged partition. A fork returned their values again.

## Cause

The library detected `nextval` by the hook of function calls, which an identity column does not invoke. The commit had no WAL of its own, and so flushed nothing.

## Fix

Every commit with a transaction ID is flushed. One without an ID flushes the WAL after any `INSERT` or `UPDATE`, as when `ON CONFLICT` has discarded its row.

## Test

`recovery::repeat_no_committed_identity_value` in `tests/system/postgres/` failed before the fix.

## Cost

An `INSERT` or `UPDATE` that changes no row can wait for other sessions' WAL.
