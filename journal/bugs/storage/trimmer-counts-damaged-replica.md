# The log trimmed records that one intact replica held

**Found by** a model that read the trimmer.

**Symptom.** In a simulation, one storage node was down, and another had reported a corrupt block. After a commit and the loss of the third disk, no replica could be repaired.

**Cause.** The trimmer ignored `is_damaged`, and dropped the records with which the stopped node would have caught up.

**Fix.** A trim needs two intact replicas. With fewer, the record must be durable on every replica, so that none can need the backlog.

**Rejected.** Never counting a damaged replica would stop a tenant's writes for good once each replica has one corrupt block.

**Test.** `retain_the_backlog_while_only_one_intact_replica_holds_it` in `crates/testing/simulator/tests/faults/segment_replicas.rs`.

**Cost.** With one replica down and one damaged, writes stop at the backlog limit until the repair ends.
