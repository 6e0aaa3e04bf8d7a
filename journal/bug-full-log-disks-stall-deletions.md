# Deletions stall on log disks that another program has filled (open)

**Found by** a model tester of the known issues. After some thousand deletions, the next gets `unavailable`.

**Cause.** They use up the preallocated WAL. Recycling a segment needs a new snapshot, for which the disk has no space.

| Option (reasoned, not built) | Why it lost |
|---|---|
| Always keep a spare segment | It only raises the count, by 4,096 syncs |
| Free a reserve file for the snapshot | The program that filled the disk can take that space first |
| Overwrite two preallocated snapshot files in turn | Each deletion with an `Idempotency-Key` adds state, so no size always suffices |

`tests/known_issues/full_log_disks_stall_deletions.py` shows it.
