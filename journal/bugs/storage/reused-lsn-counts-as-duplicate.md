# Storage nodes dropped the record of a reused LSN as a duplicate

**Found by** a model review of the causes of other bugs, several of which made a log lose acknowledged entries.

**Symptom.** The log wrote new records at LSNs that storage nodes already had. They ignored them, the log trimmed them, reads returned the other history, and the status stayed healthy.

**Cause.** Replicas and the log compared only LSNs.

**Fix.** A replica stores and reports the checksum of its last record. The leader compares it with the backlog. A different checksum, or an LSN that the log never wrote to the segment,
is a divergence. The leader then delivers nothing to the replica and trims nothing of the segment, so the evidence lasts without any state in the catalog. After it has confirmed its
leadership, it fences the replica, which then fails reads and is neither collected, replaced nor removed. A replica also fences itself when a record contradicts its last one.

**Rejected.** A hash chain over all records would be exact, but changes the catalog's snapshots and has no value for existing segments.

**Limits.** It is a second line of defense, not a proof:
- Reads between the loss, or a storage node's restart, and the leader's next report are not fenced.
- A replica that returns after the others have made its LSNs durable is repaired or accepted like any other.
- Once a tenant has been through a forced recovery, an unknown LSN below the tenant's last passes for a lost entry. Checksums are still compared.
- A segment that this release has not written has no checksum.

**Tests.** `report_a_log_that_reuses_lsns_and_keep_both_histories` in `crates/testing/simulator/tests/faults/segment_replicas.rs`, and `reject_the_records_of_another_history_after_a_restart`
in `crates/store/storage/tests/node/reports.rs`.

**Cost.** One CRC-32C over each record on each replica, and over one record for each report of a segment with a backlog; their time was not measured. A diverged tenant is unavailable.

## An attempt to close the first limit

`expect_failure_read_before_the_first_report_returns_a_lost_commit` in `crates/testing/simulator/tests/faults/old_log_disks.rs` shows it.

In a trial build, a leader refused a tenant's pages until most replicas of each of its segments had reported in that term. No LSN was then reused, so that test read no wrong page.
But a log cannot tell old disks from an ordinary reboot, so every new leader would refuse commits while two storage nodes are down. Nine tests in `segment_replicas.rs` commit in that state, and failed.
The trial was reverted. Two nodes' reports also say nothing of a third replica that alone holds the lost record.

An exact check needs the reader to name the record that it expects. The catalog keeps no checksum of a trimmed record, and a replica only that of its last one, so both formats would change.
