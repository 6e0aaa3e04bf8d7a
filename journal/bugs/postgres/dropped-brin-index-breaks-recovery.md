# Dropping a recently vacuumed BRIN index left a branch that could not recover

Found by a model tester of PostgreSQL's recovery.

## How it showed

On versions 16 to 18, the startup process of every fork and takeover ended with a segmentation fault.

## Cause

A persist between two checkpoints had the index's emptied file. With `full_page_writes = off`, the replay of the earlier summary found no page, which
`brin_xlog.c` does not expect.

## Fix

`full_page_writes` is on, and a recovery from an earlier release's checkpoint omits the pages that later WAL discards.
[The decision](../../decisions/postgres-full-page-writes.md) has the alternatives and the cost.

## Test

`recovery::recover_a_dropped_brin_index` in `tests/system/postgres/` failed before the fix on version 18. `former_recovery.rs` starts such positions of add4b200.
