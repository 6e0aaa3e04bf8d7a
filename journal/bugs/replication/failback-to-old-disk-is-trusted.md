# An old disk was trusted when a node returned to its previous machine

**Found by** a model tester of membership changes.

**Symptom.** A log node moved to a second machine with a copy of its directory, acknowledged a commit there, and started again on the first machine,
which had not rebooted. It formed a quorum with a lagging member. Two query nodes then returned different rows, and the status was healthy.

**Cause.** A matching high-water mark counted as proof that the disk was current. The mark knows only the runs on its own machine.

**Fix.** The run on the second machine records a new generation on every voter before it answers. Each Raft request carries the generations, and
each read names its witnesses' generations, so the first disk completes no quorum. It learns that it is old, and rejoins as after a reboot. A
killed process still takes part at once. [replica-generations.md](../../decisions/replica-generations.md) has the argument, the options that lost, and the costs.

**Tests.** `old_disks::distrust_the_first_machine_after_a_run_on_a_second` and `old_disks::confirm_no_deposed_leader_from_the_first_machine` in
`crates/store/replication` failed before the fix. The model in `fence/model.rs` finds the loss without generations.

**Limit.** A virtual machine that is reverted together with its memory continues its generation. Its state and messages are those of a machine that was
paused, so no protocol among the members can tell them apart.
