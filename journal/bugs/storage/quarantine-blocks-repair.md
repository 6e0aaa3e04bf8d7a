# Quarantined files kept a node from being repaired

**Found by** a model tester of the storage fixes.

**Symptom.** After one flipped bit in the manifest of a disk that was 61% full, a third of the segments never got their third replica back.

**Cause.** The [quarantine](single-replica-manifest-log.md) ended after the repair, which needed its space. Its end also needed a new snapshot of the manifest.

**Fix.** The files are released once every segment has two complete replicas, or one if it has only two. Their removal writes nothing.

**Test.** `repair_a_full_disk_with_a_corrupt_manifest` and `delete_quarantined_files_without_a_manifest_write` in `crates/testing/simulator/tests/faults/segment_replicas.rs`.

**Cost.** The files are gone before the copy has verified a peer's blocks.

**Elsewhere.** A start on a full disk adopted the log's last record without counting it, so later damage to it looked like a torn write. A format 1 log that was missing, or ended in an invalid
record, lost its files without a quarantine. `crates/store/layers/src/tests/manifest_damage.rs` tests both fixes.
