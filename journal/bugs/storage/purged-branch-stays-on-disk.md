# A purged branch's pages stayed on the disks without a deadline

**Found by** a model tester of the erasure of tenants.

**Symptom.** A row of a purged branch stayed in the layer files while it was under 2% of its segment, and in the WAL of an idle log.

**Cause.** Collection, the emptying of shared files and the reuse of WAL segments were all driven by space alone.

**Fix.** After each pass of the scrubber, one sweep collects every segment with garbage of a purged timeline, and empties every file with a dead object. It reads each file's
last block, because a dead object can be smaller than the padding. A log node begins an erasure an hour after it has applied pages.

**Rejected.** An erasure at each purge would rewrite segments and snapshots continuously under the branch job.

**Tests.** `collection::erase_the_pages_of_a_purged_branch_after_a_scrub` in the storage node's tests, and `log_disk_use::erase_a_purged_branch_from_idle_log_and_storage_nodes`
in the simulator's. Both failed before. The tester's script waited 10 s, and passes with `--scrub-interval-ms 1000`.

**Cost.** For each scrub, at most one more rewrite of those segments and of the shared files. One snapshot an hour for each log partition that is written. Neither was timed.
A restart begins the scrubber's pause again.
