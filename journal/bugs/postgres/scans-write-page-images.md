# A `SELECT` copied a parent's table, and hung on nearly full disks

Found by model reviewers. After `BEGIN; CREATE TABLE; INSERT; COMMIT`, a `SELECT` of a 14.4 MB table wrote 11.1 MB to a new fork. On nearly full disks, a `SELECT` and the next `DROP TABLE` got no response.

## Cause

A scan prunes dead rows, and logs the image of each such page. The library prevented that by lowering the process's horizon, which had three gaps:

- It took the horizon's address from the session's first table. For a table of the current transaction, that is the horizon of temporary tables.
- Each new snapshot raised the horizon again, as in `ALTER TABLE` or a volatile function.
- It applied only to new forks, and not while writes are refused.

## Fix

The address comes from a constant relation descriptor. The library adds an epoch to `definitely_needed` instead of lowering it, which snapshots cannot undo. So the same rule now covers planning, functions, `ALTER TABLE` and
index builds. It also applies at the storage quota and on nearly full disks, for which each backend asks the node at most once a second.

A scan that had begun before the disks filled still pruned the whole table. Now a running scan asks again, at most every 10 ms, when it reads a page that the shared buffers lack. That covers parallel workers too,
which a signal from the node would not reach. A timer would also cover cached tables, but would interrupt every long statement.

Rejected from reading:

- Never pruning in a `SELECT`. The same test marks dead index entries, without which each poll of a queue table gets slower until the next `VACUUM`.
- Holding the horizon as a replication slot does. That affects every session, and so `VACUUM`.
- Raising `maybe_needed` too. A B-tree would reuse deleted pages too early.

## Test

`recovery::write_no_wal_for_a_scan_in_a_new_fork`, `full_disks::prune_no_rows_during_a_scan` and `full_disks::stop_pruning_when_the_disk_fills_during_a_scan`.

## What remains

`VACUUM`, the parallel workers of an index build, and the writes of a session after 100 commits still prune. A scan that began before the disks were full prunes the pages that are already in the shared buffers. Like the WAL of any running statement, theirs can exceed the tenant's share for deletions.
