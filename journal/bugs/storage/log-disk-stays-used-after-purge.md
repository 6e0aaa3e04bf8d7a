# Log disks stayed used after a backlog had drained

**Found by** a model tester of the known issues.

**Symptom.** A tenant loaded 300 MB while two storage nodes were paused, and was purged. Each log node still held over 450 MiB two minutes later.

**Cause.** A snapshot contains the backlog, and was replaced only when entries left the WAL's window. That window is three times the snapshots' size.

**Fix.** The state machine reports its backlog's size. Once a new snapshot would have been smaller by half and by 16 MiB for 20 s, the replica builds one.
The WAL then also removes the spare segments that the smaller window does not need.

**Rejected.** Periodic snapshots would rewrite a large idle catalog for ever.

**Test.** `crates/testing/simulator/tests/faults/log_disk_use.rs`.

**Cost.** One more snapshot after a burst.

**Not covered.** Purged branches shrink a snapshot only when the window next moves past it.

**Later.** The window counted segments, which a commit of 20 MB grows from 16 to 19 MiB, and up to five spares come on top. Five runs of a release build left 243 to 304 MiB on each node, and one of a development build at most 256.
[Log erasure](../../decisions/log-erasure.md) fixed that.
