# A replica that was being deleted counted as complete

**Found by** a model tester of durability.

**Symptom.** Three storage nodes were drained, their disks stalled for 19 s, and the drains were cancelled meanwhile. Up to 5 of 60 tenants lost every replica.

**Cause.** The sweep stopped listening for the log's objections before it wrote the removal, but the segment reported its durable LSN until that write ended. The log moved the
segment back without a copy and dropped the real replicas. A removal whose sync failed also stayed visible, and took effect at the next restart.

**Fix.** `begin_removal` withholds the durable LSN under the same lock that collects objections, so a status request either prevents the removal or sees it. After a failed
removal, the LSN stays withheld until a new manifest snapshot is durable. A removal also needs [fresh reports of the other replicas](forced-recovery-deletes-moved-segments.md).

**Rejected.** Taking the segment out of the store first lets a repair create a successor, whose manifest record the pending removal would then delete.

**Tests.** `report_nothing_durable_during_a_slow_removal` and `report_nothing_durable_until_a_failed_removal_is_undone` in `crates/store/storage/tests/node/reports.rs`.

**Cost.** A move that reverses during a removal copies the segment again.
