# Storage nodes that could not flush still counted as writable

**Found by** a model tester of the system's assumptions.

**Symptom.** Without free inodes, 115 commits succeeded, and then reads and writes failed with `unavailable`.

**Cause.** A node reported a full disk only from its free blocks.

**Fix.** It also reports one while a segment's last flush has failed to write its output, whatever the error.

**Rejected.** Checking `f_favail` misses user quotas, read-only remounts and I/O errors.

**Test.** `refuse_only_writes_while_flushes_fail_with_free_space` in `crates/node/tests/faults/disks.rs`.

**Cost.** Transient write errors on two replicas at once refuse writes until a retry succeeds, a second later at the earliest.

**Not covered.** `cluster status` does not report the condition.
`expect_failure_status_omits_failing_flushes` shows it.

**Open.** I/O errors now give `storage_full` too, which the simulator rejects: of the first 1,500 seeds of mode `faults`, 391 and 1428 failed with it at 87595f3.
The refusal should keep its effect and name its cause. `expect_failure_io_errors_give_storage_full` shows it.
