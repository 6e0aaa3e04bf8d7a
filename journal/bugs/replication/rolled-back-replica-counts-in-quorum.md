# A forgotten acknowledgement completed a quorum

**Found by** a model tester of membership changes.

**Symptom.** With five replicas, an entry reached one follower, which rebooted from an older disk and was verified by the three other followers. The
leader still counted its acknowledgement, and confirmed a commit that two disks held. When those two crashed, the others elected a leader without it.

**Cause.** A quorum of verified voters bounds what was committed, but not what a leader or candidate is still counting.

**Fix.** Every voter must respond, and must record the replica's new generation. A leader or candidate that has missed this is refused until its
next term. [replica-generations.md](../../decisions/replica-generations.md) has the argument and the options that lost.

**Cost.** With five voters, a rebooted one waited while another was absent, until [a later fix](minority-reboot-stops-five-replicas.md).

**Tests.** `old_disks::lose_no_commit_whose_quorum_includes_a_forgotten_acknowledgement` in `crates/store/replication` failed before the fix.

The tester also suspected that a forgotten vote allows two leaders in one term. The model in `fence/model.rs` confirms it under the old rule, and
finds none under the new one. It was not reproduced with real nodes, where the voter must reboot while the first candidate's election is still open.
The model also loses a commit with three voters if all of them respond but there are no generations, because a leader that has removed itself is no voter.
