# A relocation filled every storage disk

**Found by** a model tester of garbage collection.

**Symptom.** After a tenth of 700 small tenants were purged, or a storage node was added, one sweep filled each disk permanently, and all writes failed.

**Cause.** The sweep copied the live objects of all sparse files in key order. A file holds tenants from the whole range of keys, so none was deleted before the
last batches. The small collections of a sweep had the same form.

**Fix.** A step copies whole files, the sparsest first, only if their live bytes fit, and deletes them before the next step. A disk that is already full has no
space for any copy, so a node that is short of space also punches holes. It frees only blocks that neither the durable manifest nor an open `Object` refers to,
and none in a quarantined file or one with a second hard link. It does so before each batch of small collections too, and those batches shrink to the available
space.

**Rejected.** Copying a file's last objects and truncating it still needs free space, and frees nothing until it reaches a dead object.

**Test.** `dead_space.rs` in the storage node's tests, and `punch_only_ranges_that_neither_a_reader_nor_a_restart_needs` in the layers' tests. The layers'
random model test now punches holes after each rewrite.

**Cost.** Each layer takes one more small allocation. The statistic `disk_bytes` counts holes until their file is emptied. A full disk does not recover on a
file system that cannot punch holes.
