# A rebooted majority waits for an absent member (open)

**Found by** a model audit of the known failures. One of three log nodes is down, and the other two reboot with intact disks. Requests fail until the third starts.

**Cause.** After a reboot, an intact disk looks like a rolled-back one.

**Why no fix is safe.** Take the members A, B and C, and two executions:

1. All hold the log L. C stops, and A and B reboot.
2. All hold L. B is cut off, and A and C commit x. A reboots with a copy of its disk from before x, B reboots, and C is cut off.

A and B have the same disks and messages in both. If they serve in the first, they lose x in the second, where only one disk has failed. The same holds if only A reboots.
[replication.md](../../decisions/replication.md#a-reboot-while-a-member-is-absent) lists the other sources of evidence, and why each fails.

**What was removed.** Five voters [waited in more cases](minority-reboot-stops-five-replicas.md) than this argument requires. `wait_exactly_while_a_quorum_may_have_left_no_witness` in
`crates/store/replication/src/fence/tests.rs` checks that groups of 1, 3 and 5 wait in no other case.

`tests/known_issues/rebooted_majority_waits_for_operator.py` shows the wait.
