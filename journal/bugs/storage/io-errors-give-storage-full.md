# I/O errors were reported as a full disk, and not in the status

**Found by** the simulator: seeds 391 and 1428 of mode `faults`.

**Symptom.** With I/O errors on most replicas, writes got `storage_full` despite free space, and `cluster status` listed no problem.

**Cause.** Since [the fix for exhausted inodes](inode-exhaustion-blocks-reads.md), one flag stood for both a full disk and a failed flush.

**Fix.** A node reports the flush's error. The log refuses with `storage_full` if the lack of space or inodes alone leaves too few replicas, and otherwise
with `unavailable`, the node and its error. The status lists each such node.

**Rejected.** Accepting the writes would make them unreadable once the nodes' memory is full.

**Test.** `name_io_errors_as_the_cause_of_a_refusal` and `list_failing_flushes_in_the_status` in `crates/testing/simulator/tests/faults/disks.rs`.

**Cost.** A query node retries `unavailable` for 10 s, so a lasting fault is reported later, and a short one fails no write. An exhausted user quota of the file system counts as an I/O error.
