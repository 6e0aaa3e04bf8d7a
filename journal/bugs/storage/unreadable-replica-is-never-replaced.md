# A replica that could not read its files was never replaced

**Found by** a model review of the code, and reproduced on simulated nodes.

**Symptom.** Reads of a replica's snapshot or entries failed with an I/O error. It restarted for ever, and its group stayed one replica short.

**Cause.** Only a checksum mismatch or a short file counted as damage.

**Fix.** After 30 s of such failures, and only if a peer leads, the replica reports itself as stale for 3 s. The leader then replaces it with a learner. Otherwise it reads again.

**Rejected.** Treating the error as corruption, which is durable. A passing fault of shared storage would then need a forced recovery, and lose entries.

**Tests.** `replace_a_replica_that_cannot_read_its_snapshot_or_entries` in `crates/store/replication/tests/groups/scrubbing.rs` failed before the fix.
`keep_every_replica_through_read_errors_on_all_members` checks that nothing is erased without a leader.

**Cost.** None.
