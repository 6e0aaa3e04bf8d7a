# Acknowledged commits were unreadable on full storage disks

**Found by** a model tester of the storage nodes.

**Symptom.** The disks filled while the storage nodes were 160 MB behind. Every read of the tenant then failed with `unavailable`.

**Cause.** The backlog may take half of a log node's memory, but a storage node that could not flush accepted an eighth of its own for one tenant.

**Fix.** While flushes fail, records may displace three quarters of the block cache. They then have five eighths of the memory, and one tenant has half.

**Rejected.** Bounding the backlog by the former limit would slow every bulk load. That was reasoned, not measured.

**Test.** `read_a_backlog_that_was_acknowledged_before_the_storage_disks_filled` in `crates/testing/simulator/tests/faults/disks.rs`.

**Cost.** The block cache shrinks until flushes succeed.

## Log nodes with more memory than storage nodes

Each storage node now reports those five eighths. A leader limits its backlog to the smallest report, times the storage nodes, divided by the replica count and
the partitions. With equal budgets and node counts, that changes nothing. A new leader keeps the installed limit until a node reports.
`read_the_backlog_on_full_storage_nodes_with_less_memory_than_the_log` shows it.

**Cost.** With less storage memory, the backlog is smaller, and so is the memory for the outcomes of idempotency keys, which is derived from it.

A model tester of untested fixes then found that six tenants' backlogs of that size do not fit. A node refuses a heavy tenant before its memory is full, and the last commits
cross the limit. The leader now uses 80% of the report, which is the margin that equal budgets have. That shrinks a backlog that storage memory limits by a fifth.
`read_the_backlogs_of_all_partitions_on_full_storage_nodes` failed before.

**Not covered.** The limit assumes an even spread. With more storage nodes than replicas, several partitions can fill their backlogs for the same nodes. A limit for the
worst case would divide one node's memory among all partitions. `expect_failure_uneven_backlog_blocks_reads_on_full_disks` shows it.
