# Storage nodes that could not flush still counted as writable

**Found by** a model tester of the system's assumptions.

**Symptom.** Without free inodes, 115 commits succeeded, and then reads and writes failed with `unavailable`.

**Cause.** A node reported a full disk only from its free blocks.

**Fix.** It also reports one while a segment's last flush has failed to write its output, whatever the error.

**Rejected.** Checking `f_favail` misses user quotas, read-only remounts and I/O errors.

**Test.** `refuse_only_writes_while_flushes_fail_with_free_space` in `crates/testing/simulator/tests/faults/disks.rs`.

**Cost.** Transient write errors on two replicas at once refuse writes until a retry succeeds, a second later at the earliest.

I/O errors then gave `storage_full` too, which [a later fix](io-errors-give-storage-full.md) ended.
