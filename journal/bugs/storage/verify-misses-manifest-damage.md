# No check read the files that only a restart needs

**Found by** a model tester of the storage nodes.

**Symptom.** A corrupt manifest, or removed layer files, passed the scrubber and `cluster verify` on each node in turn. A restart then lost the tenant.

**Cause.** Nothing read the manifest after the start, and the scrubber read layers through cached descriptors.

**Fix.** Both checks load the manifest as a restart would, compare it with memory, and replace it if they differ. They create a missing directory, and open each layer file by its name.

**Test.** `find_and_repair_damage_that_only_a_restart_would_read` in `crates/testing/simulator/tests/faults/segment_replicas.rs`.

**Cost.** Flushes wait while the manifest is read, which happens at most once a second. Its time was not measured.

**Not covered.** A node whose flushes fail counts as complete while the backlog holds what it has not flushed.
