# Acknowledged commits were unreadable on full storage disks

**Found by** a model tester of the storage nodes.

**Symptom.** The disks filled while the storage nodes were 160 MB behind. Every read of the tenant then failed with `unavailable`.

**Cause.** The backlog may take half of a log node's memory, but a storage node that could not flush accepted an eighth of its own for one tenant.

**Fix.** While flushes fail, records may displace three quarters of the block cache. They then have five eighths of the memory, and one tenant has half.

**Rejected.** Bounding the backlog by the former limit would slow every bulk load. That was reasoned, not measured.

**Test.** `read_a_backlog_that_was_acknowledged_before_the_storage_disks_filled` in `crates/node/tests/faults/disks.rs`.

**Cost.** The block cache shrinks until flushes succeed.

**Not covered.** The backlog can still exceed that memory if log nodes have larger budgets than storage nodes, or outnumber them. `tests/known_issues/full_disk_blocks_reads.py` shows that case.
