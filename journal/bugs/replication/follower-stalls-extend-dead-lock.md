# Repeated stalls kept a failed node's write lock

**Found by** a model tester of [the fix that keeps locks through a stall](follower-stall-drops-write-locks.md). No release had it.

**Symptom.** While both followers stalled for 0.7 s every 3 s, a killed query node's lock never expired.

**Cause.** Each resumption of the term gave every lock a whole new lease.

**Fix.** A resumption adds only the length of the interruption.

**Test.** `expire_a_failed_holders_lock_between_losses_of_the_quorum` in `crates/testing/simulator/tests/faults/partitions.rs` failed without the fix.
