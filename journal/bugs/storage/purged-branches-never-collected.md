# Purged branches were never collected on a nearly full disk

**Found by** a model tester of garbage collection.

**Symptom.** After `storage_full`, purging half of a tenant's branches freed nothing.

**Cause.** A collection always extended to the newest layer, so all live data of the segment had to fit beside its input.

**Fix.** If the input exceeds the available space, each layer is scanned alone, and the one that frees the most among those that fit is collected.

**Test.** `compaction::collect_layer_by_layer_if_the_live_data_exceeds_the_free_space` in the storage node's tests.

**Cost.** One layer is collected per sweep. A layer whose own live data does not fit, and versions that only a newer layer overwrites, still wait for space.
