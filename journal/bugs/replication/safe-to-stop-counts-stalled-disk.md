# The status counted a replica with a stalled disk as ready

**Found by** a model tester of the core.

**Symptom.** One log node's file system had been frozen for 20 s. The status was healthy, `--safe-to-stop` approved the stop of another log node, and commits then failed.

**Cause.** Readiness compared the replica's last entry, synced or not. The WAL counted as unwritable only with 128 MiB of pending entries.

**Fix.** A replica whose WAL has worked on one batch for 5 s is not healthy, so it is neither ready nor a successor for the leader. Refusing its entries too
lost, because a slow disk on every member would then fail commits instead of delaying them.

**Test.** `disks::report_a_voter_with_a_stalled_disk_as_not_ready` in `crates/store/replication` failed before the fix.

An idle node needs [a test write](safe-to-stop-counts-idle-stalled-disk.md).
