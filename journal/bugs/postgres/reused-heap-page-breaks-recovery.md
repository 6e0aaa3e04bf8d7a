# A failed `INSERT` after `VACUUM` left a branch that could not recover

Found by a model tester of PostgreSQL instances.

## How it showed

Forks, and the branch itself after its owner was killed, failed with `PANIC: invalid lp`.

## Cause

`VACUUM` truncated a page, and an `INSERT` with a serialization failure initialized it again without WAL. That empty page has LSN 0, and was persisted.
With `full_page_writes = off`, the replay applied the `DELETE` from before the truncation to it.

## Fix

`full_page_writes` is on, and a recovery from an earlier release's checkpoint omits the pages that later WAL discards.
[The decision](../../decisions/postgres-full-page-writes.md) has the alternatives and the cost.

## Test

`recovery::recover_a_reused_heap_page` in `tests/system/postgres/` failed before the fix. `former_recovery.rs` starts such positions of add4b200.
