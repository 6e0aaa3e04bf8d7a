# A superseded leader confirmed a stale read

**Found by** a model tester of the cluster's membership.

**Symptom.** A log leader was paused, and its node started on a second machine with a copy of its directory. One follower recorded the new generation, and was cut off
before the next term. The first machine resumed, that follower confirmed it, and a read missed an acknowledged commit.

**Cause.** A read named only the [generation](../../decisions/replica-generations.md) of its witness, whereas an append names every generation.

**Fix.** A witness's ID includes a checksum of all generations, so a witness confirms only a leader that knows the same ones. This covers the leader's own rounds and those of its clients.

**Rejected.** Naming only the leader's generation too. With five voters, a deposed leader could still count a superseded witness beside one that knows of its successor.

**Test.** `confirm_no_read_of_a_leader_that_has_missed_a_generation` in `crates/store/replication/tests/groups/old_disks.rs` failed before the fix.

**Cost.** A read is retried if it arrives while a reboot has been recorded on only one of the leader and its witness.
