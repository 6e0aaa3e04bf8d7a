# One unreadable layer file kept a storage node from starting

**Found by** a model tester of durability.

**Symptom.** With the inode of one layer file zeroed, the node exited at every start.

**Cause.** `Store::open` returned any error from opening a data file.

**Fix.** The file's segments start as damaged. As after a corrupt read, they are scrubbed, and repaired only if the error persists.

**Rejected.** Dropping the segments, as for a missing file, would lose them if a transient error hit every node.

**Test.** `repair_a_layer_file_that_is_unreadable_at_startup` and `retain_a_segment_that_is_temporarily_unreadable_on_every_node` in `crates/testing/simulator/tests/faults/segment_replicas.rs`.

**Cost.** A file that cannot be deleted occupies its space until the file system is repaired.

**Later.** A manifest and a WAL segment have [another fix](unreadable-file-prevents-start.md).
