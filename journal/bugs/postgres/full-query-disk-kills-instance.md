# A full query disk killed PostgreSQL instances

Found by a model tester of PostgreSQL tenants.

## How it showed

A sort filled the query node's disk. Every session of the instance ended, and its unlogged tables were emptied.

## Cause

A page that could not be written to the spill file left its operation half applied, so the branch was fenced.

## Fix

Such a page stays in memory, outside the budget. Once a domain has 128 of them, writes to temporary files fail with `ENOSPC`, and
writes of WAL or data wait for a commit, which frees them.

## Options that lost

Reserving disk space first, and failing every write without it. PostgreSQL treats a failed WAL write as a crash.

## Test

`spilling::keep_running_when_pages_cannot_spill` in `tests/system/postgres`.

## Cost and limits

With a full disk, each instance can exceed the node's memory budget by several MiB, and a new fork persists its recovered pages.
