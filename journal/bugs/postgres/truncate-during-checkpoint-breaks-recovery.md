# A `TRUNCATE` or `DROP` during a checkpoint left a branch that could not recover

Found by a model tester of PostgreSQL instances.

## How it showed

Forks, and the branch itself after its owner was killed, failed with `PANIC: invalid max offset number`.

## Cause

A drop discards its dirty buffers before it empties its files. A running checkpoint then ends without those pages, and is persisted. With `full_page_writes = off`,
the replay applied a later record to the outdated page.

## Fix

`full_page_writes` is on, and a recovery from an earlier release's checkpoint omits the pages that later WAL discards.
[The decision](../../decisions/postgres-full-page-writes.md) has the alternatives and the cost.

## Test

`recovery::recover_a_truncation_during_a_checkpoint` in `tests/system/postgres/` failed before the fix. `former_recovery.rs` starts such positions of add4b200.
