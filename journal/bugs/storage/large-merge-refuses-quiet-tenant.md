# A bulk load during a large merge failed another tenant's commits

**Found by** a model tester of [the reservation for merges](postponed-compaction-blocks-all-merges.md), which caused it.

**Symptom.** On disks of 300 to 600 MiB, a quiet tenant got `storage_full` for 0.2 to 1.2 s in 7 of 21 loads, and in none of 17 before that change.

**Cause.** A merge may reserve all free space, while the limit on a tenant's growth counts the merge's output as free.

**Fix.** Before each step, a compaction checks that the free space holds the rest of its output and an eighth of its size. Otherwise it ends and deletes its output,
and a later one merges the layers that fit.

**Rejected.** Undoing the reservation lets layers accumulate without bound. A cap of a quarter of the free space postpones merges that fit.

**Test.** `cancel_a_compaction_before_it_and_the_flushes_fill_the_disk` in `crates/store/storage/tests/node/compaction.rs`.

**Cost.** A compaction may take seven eighths of the free space instead of all, and a cancelled one is wasted work.

**Not covered.** A collection is not cancelled, because only it can free space.

In one run with 4% of garbage in a segment of 190 MB, on disks of 460 MiB, no commit of another tenant was refused within 100 s. Whether a collection ran was not checked.
