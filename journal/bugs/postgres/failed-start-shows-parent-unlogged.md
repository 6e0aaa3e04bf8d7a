# A fork showed its parent's unlogged rows after a failed start

Found by a model tester of a production deployment.

## How it showed

The parent had stopped cleanly, and the node's prepared sandboxes had been killed. The fork's first connection failed with "Broken
pipe". The second saw the parent's 1,000 unlogged rows.

## Cause

The forced recovery existed only in memory until the first persist. Taking the ownership moved the head past `fork_lsn`, and the
failed start released it, so the next start had no reason to force one.

## Fix

The rule of [journal/bugs/postgres/failed-connection-empties-unlogged.md](failed-connection-empties-unlogged.md). `take_sandbox` also skips a
prepared sandbox whose process has exited.

## Test

`unlogged::empty_fork_after_failed_start` in `tests/system/postgres`. No test of the project covers the skipping of dead
sandboxes.
