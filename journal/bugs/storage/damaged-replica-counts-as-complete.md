# A damaged replica counted as complete

**Found by** a model tester that read the code. The test below reproduced it.

**Symptom.** While a replica with a known corrupt block awaited its repair, the status listed no problem, and `--safe-to-stop` allowed an intact replica to stop.

**Cause.** A segment's status did not mention damage, and the leader compared only its applied LSN.

**Fix.** The status has `is_damaged`. The cluster status, `--safe-to-stop`, moves and removals count a replica only if it is intact and holds every trimmed record durably.

**Rejected.** Ignoring damaged replicas in trims too. Their new records are durable, and one corrupt block of a single replica would stop its tenant's writes for good.

**Test.** `count_no_damaged_replica_as_complete` in `crates/testing/simulator/tests/faults/segment_replicas.rs`.

**Cost.** A move waits for the repair of a replica that it keeps.
