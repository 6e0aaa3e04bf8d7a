# Retained sets exceeded a storage node's memory budget

**Found by** a model tester of the storage nodes.

**Symptom.** With 800 segments and 80,000 branches, nodes with a budget of 256 MiB used 451 to 685 MiB.

**Cause.** Each segment decoded its own copy of the tenant's retained set, and never released it.

**Fix.** Sets above 1 KiB are in an evicting cache of half the block cache's size. Segments that were collected under one snapshot share an entry.

**Rejected.** Sharing alone does not bound segments that were collected at different times.

**Test.** `bound_the_memory_of_the_retained_sets_of_many_segments` in `crates/store/storage/tests/node/collection.rs`.

**Cost.** A read whose set was evicted reads and decodes it again.

**Not covered.** A segment's lineage is still not evicted. That was read, not measured.
