# One stalled disk kept a rebooted peer out of the quorum

**Found by** a model tester of the replication fixes.

**Symptom.** One log follower's disk was frozen or full, and the other follower rebooted. Every write failed.

**Cause.** Every voter had to sync the new [generation](../../decisions/replica-generations.md).

**Fix.** A voter that cannot sync it within 1 s keeps it in memory, and changes the token in its high-water mark until the sync. The mark is on a tmpfs. A process that has forgotten the generation is
therefore unverified, and asks every voter. Those that synced it must form a quorum with the rebooted replica, so one with a good disk reports it.

**Rejected.** Without the change of the mark, the model loses a commit: the voter restarts, and forms a quorum with the peer's disk on its first machine.

**Test.** `rejoin_after_a_reboot_while_another_voter_cannot_write` in `crates/store/replication/tests/groups/old_disks.rs`. The model's `stay_safe_when_a_stalled_voter_forgets_a_generation` finds no violation in 12
scenarios with three voters. Five voters rest on the argument.

**Cost.** A restart of such a voter before its sync acts as a reboot.
