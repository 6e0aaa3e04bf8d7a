# A leader that could not serve kept leading if its link to one follower was cut

**Found by** a model tester of the core.

**Symptom.** The leader accepted no connections, or its disk was stalled, and it was cut from follower B. Requests failed although followers A and B were a healthy quorum.

**Cause.** A received heartbeats, and so refused B's pre-votes. The leader counted only voters that answered its probes, and did not hand over for a stalled WAL.

**Fix.** A leader whose write has taken 5 s hands over to a healthy voter. A voter that cannot connect to the leader also probes the voters that the leader cannot reach, and takes over if they are a quorum.

**Test.** `replace_an_unusable_leader_whose_link_to_one_follower_is_cut` in `crates/store/replication/tests/groups/reachability.rs`.

**Cost.** From reading: if B responds but cannot vote, each such handover fails and costs an election.

**Not covered.** A leader that reaches no storage node, and only a follower that reaches none either, does not yield to the third voter.
It [delivers through both followers](query-node-reaches-only-lagging-replica.md) instead.
