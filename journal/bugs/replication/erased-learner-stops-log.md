# A new learner erased itself

**Found by** a model tester of deletion, in three forms.

**Symptom.** While a dead log node or controller was replaced, its successor erased its new replica and was promoted anyway. The joint membership
then had no quorum, and the group stopped. Behind a slow proxy, a new controller was reset and erased five times a second, and never joined.

**Cause.** A node whose member list omits it asks the leader whether it has been removed. A new learner did so at once. The leader had reset it but
not yet added it, and took its absence from the membership for a removal.

**Fix.** A replica asks only once it holds an entry. Entries are addressed to a replica ID, so it has then been in a membership, and an ID never enters
one twice. Its absence from a later confirmed membership is therefore final, however late the answer arrives.

Both requests that erase a replica, `CheckRemoval` and `ResetReplica`, now name the group's founding, and a replica with entries refuses another
founding. Groups that earlier releases founded share one such ID. A reset is also refused if the replica's log has changed since the leader read its status.

| Other option (reasoned) | Why it lost |
|---|---|
| Check the learner again before its promotion | Narrows the race, and leaves the loop of resets |
| The leader remembers the learners that it is adding | The question can overtake the response that tells the leader the learner's ID |
| Only the leader orders an erasure | A node that is down during its removal would keep its data |

**Tests.** In `crates/store/replication`, `removal::keep_a_new_learner_whose_member_list_omits_it` and
`removal::erase_no_replica_for_the_leader_of_another_history` fail without the fix.

A late answer was suspected of erasing the only voter of a group of one. It does: without the fix,
`removal::keep_a_new_sole_voter_whose_member_list_omits_it` ends with an erased voter and no leader. That case ran only on simulated nodes.

Writing that test found another hang. A leader that had removed itself handed over only to a listed member, so a move that was cancelled at that moment
left the group with a leader that was no voter. It now hands over to any voter
(`removal::converge_when_a_move_is_cancelled_after_it_removed_the_leader`).

**Cost.** The identity file has version 2. A node that holds another founding of a group joins it only after its directory is emptied.
