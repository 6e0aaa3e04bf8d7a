# Deletions stalled on log disks that another program had filled

**Found by** a model tester of the known issues. After some thousand deletions, the next gets `unavailable`.

**Cause.** They use up the preallocated WAL. Recycling a segment needs a new snapshot, for which the disk has no space.

| Option (reasoned, not built) | Why it lost |
|---|---|
| Always keep a spare segment | It only raises the count, by 4,096 syncs |
| Free a reserve file for the snapshot | The program that filled the disk can take that space first |
| Overwrite two preallocated snapshot files in turn | Each deletion with an `Idempotency-Key` adds state, so no size always suffices |

**Fix: the reserve file after all.** It is not sufficient against every program, but it is against one that has filled the disk and stopped. The file has the size of the largest snapshot without its backlog,
plus 16 MiB. It shrinks by what a snapshot lacks, just before that is written, and grows again once the replaced snapshot is gone.

**Measured** on a busy machine, with a development build and three full ext4 file systems of 200 MiB. All 6,000 deletions succeeded, also in one run with a program that took every free byte each millisecond.

**Test.** `delete_more_branches_than_the_wal_holds_on_full_disks` in `crates/testing/simulator/tests/faults/log_disk_use.rs` deletes 9,000 branches. Without the reserve, deletion 2,776 failed.

**Open, by reasoning.** A program that keeps taking freed space drains the reserve by one snapshot for each WAL segment. A state that has grown by over 16 MiB since the last snapshot does not fit.
