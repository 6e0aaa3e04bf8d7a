# The remedy for a divergence left the partition without delivery

**Found by** a model tester of the fix for [undetected divergence](undetected-divergence-fences-tenant.md).

**Symptom.** With the log's current disks back and the storage nodes restarted afterwards, commits were acknowledged but unreadable.

**Cause.** The leader kept the fences of its first reports for its whole term.

**Fix.** A later report without the divergence removes it.

**Test.** `deliver_no_record_of_a_log_that_has_lost_entries` in `crates/testing/simulator/tests/faults/segment_replicas.rs` now ends with a commit and an uncached read.

**Cost.** None.

**Not covered.** With one replica fenced and another of its segment down, a new leader still delays delivery by 15 s. It cannot tell that state from a log that has lost entries.
