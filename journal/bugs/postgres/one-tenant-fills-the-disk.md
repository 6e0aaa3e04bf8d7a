# One tenant's bulk load made every tenant's commits fail

**Found by** a model tester.

**Symptom.** On a disk of 1,500 MiB, one tenant wrote until it was refused. Another tenant's `INSERT` and its own `DELETE` then failed too.

**Cause.** Growth was limited only in the last tenth of the space, which a bulk load crossed before the log had a report. Concurrent compactions could each take all the free space. A refused tenant could not delete rows either.

**Fix.** On a small disk, the limit starts at twice the limit on unflushed data, up to 512 MiB or half of the space. It is checked every 50 ms there, and unflushed bytes count four times, because replicas may share the disk. A refused SQLite tenant may delete rows until those commits have used as much as is still free. Concurrent compactions [reserve their space](../storage/postponed-compaction-blocks-all-merges.md).

**Test.** `leave_space_for_other_tenants_after_a_fast_load` in `crates/testing/simulator/tests/faults/disks.rs`.

**Cost.** A single tenant can use up to 256 MiB less of a small disk.

**Not covered.** Deletions that change over 1 MiB, and those of PostgreSQL, are refused like other writes.
