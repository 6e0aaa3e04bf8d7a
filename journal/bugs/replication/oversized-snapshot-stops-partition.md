# Log nodes retried a snapshot that did not fit for ever

**Found by** a model tester of the core.

**Symptom.** A storage outage left a large backlog on small log disks. After it had drained, commits still got `storage_full` until the log nodes restarted.

**Cause.** A failed build wrote the same bytes again, with the former backlog, and its partial file took all free space.

**Fix.** A snapshot that exceeds the free space is not written, and a failed write removes its file. The build then ends with a snapshot without entries, which `openraft`
ignores, and the next one captures the state again.

**Rejected.** Returning the error would stop Raft. Limiting the backlog by the disk would not cover space that another program takes.

**Test.** `resume_writes_after_a_backlog_whose_snapshot_did_not_fit` in `crates/testing/simulator/tests/faults/log_disk_use.rs`.

**Cost.** The state is encoded again for each attempt.

**Not covered.** A transfer that its sender abandons keeps its partial file until the next transfer or start.
