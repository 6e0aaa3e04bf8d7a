# Five replicas stopped with four intact nodes running

**Found by** a model tester of the replication fixes.

**Symptom.** One of five log nodes or controllers was down. Two others rebooted, 8 s apart. Neither rejoined, and every request failed.

**Cause.** The [fix for a forgotten acknowledgement](rolled-back-replica-counts-in-quorum.md) made a rebooted voter wait for every other voter.

**Fix.** A quorum of verified voters yields a fence again, and that fence ends the term: the replica's [generation](../../decisions/replica-generations.md) rises by 2^20, and a leader follows only steps of one.
The last round of statuses must show the generation on each voter, and only a round with every voter lowers a fence.

## Why it is safe

Let A take the generation G through the verified quorum V, which excludes A.

- *No forgotten answer counts after the fence.* Every quorum contains a member W of V. If W answered before it recorded G, its status in the last round shows the term or the entry.
  If it answered afterwards, the request named G. No term can rise to G, so that term began with G, and an earlier run of A answers no such request.
- *The membership is current.* A later one needs a joint entry on a quorum, and so on a member of V.
- *G is not forgotten.* A member of V that loses it is unverified. Its own last round follows its own records, as A's did, and both include a common voter, so one of the two sees the other's generation.
- *Copies on first machines form no quorum.* Take the copy in such a quorum whose successor was verified first. The verifying quorum shares a member with it. That member's run was verified
  then, so it is the copy's run or an earlier one, and the copy knows the successor's generation.

The last point refutes the reason for which this rule had been rejected: two copies cannot outvote a voter that missed both moves, because the second to move has recorded the first move.
Two voters that reboot at once while a third is down still wait, as [they must](../../decisions/replication.md#a-reboot-while-a-member-is-absent).

**Rejected.** A step of one, which keeps the term if the leader responds. A run of A can crash when only the leader has recorded its generation. The next run, with that leader absent, takes
the same number, and the leader completes a quorum with the forgotten acknowledgement. The model gained this interruption, and loses a commit under `Rule::NoTermEnd`.

**Tests.** `rejoin_after_each_reboot_while_one_of_five_voters_is_down` and `distrust_two_first_machines_beside_a_voter_that_missed_both_moves` in
`crates/store/replication/tests/groups/old_disks.rs` stalled before the fix. The model finds no violation with two rolled-back disks among five voters (1,406,442 states), with two returns to a first machine (5,813,662), or with an interrupted verification (246,297).
The model takes both rounds in one step, so the third point rests on the argument.

`lose_no_commit_whose_quorum_includes_a_forgotten_acknowledgement` had required that the proposal succeeds and that the rolled-back voter stays out. It now also accepts an unknown outcome, and checks that every leader has every acknowledged commit.

**Cost.** One election for each reboot while a voter is absent.
