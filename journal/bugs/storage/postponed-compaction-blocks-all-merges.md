# One postponed compaction stopped every merge of its segment

**Found by** a model tester of the storage nodes. It is a regression of 6290e93.

**Symptom.** After a load of 140 MB on a disk of 400 MiB, each flush added a layer that was never merged: from 21 to 51 files in 50 s, with 59% of the disk free. The flush delay then slowed the tenant's writes.

**Cause.** Only the largest eligible merge was planned. It was discarded if it exceeded a quarter of the free space, and it only grew.

**Fix.** Each background merge reserves the size of its input until the disk has been measured with its output. A compaction is chosen among the newest layers that fit in the unreserved free space. A collection that does not fit waits for the earlier merges, and then runs even if its input exceeds the free space, because it removes garbage. The limit on each tenant's growth counts the output of running merges as free; otherwise a large merge gets a tenant refused early.

**Rejected.** A fixed share per merge postpones merges that fit. Measuring the disk before installing the output delays every merge on a busy disk.

**Test.** `crates/store/storage/tests/node/compaction.rs`. The wait of a collection has no test.

**Cost.** The written part of a running merge counts as both used and reserved, so on a nearly full disk another compaction can be postponed until a later flush or sweep. A tenant that grows during a merge of nearly all the free space can fill the disk until that merge ends.

**Not covered.** Merges below `small_rewrite_bytes` within a flush or sweep, relocation and `CompactEverything` reserve nothing.
