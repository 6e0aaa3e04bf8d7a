# During a move, one failure domain held two of four voters

**Found by** a model tester of membership. A log node was drained to a successor in its own domain, and that domain failed. Some partitions had no leader.

**Cause.** The map lists both nodes during a move, and the leader made every listed node a voter.

**Fix.** Only the first `log_replica_count` members become voters. The node that a move replaces comes last, so one joint change swaps it for
its successor, and the other two voters are a quorum throughout. A healthy voter is swapped only for a healthy learner. The controller drops
the old node once it is no voter. If it cancels a move just as the swap commits, it can replace a failed node although the group has not converged.

**Option that lost.** Shortening the member list itself hides the old node from founding and from a forced recovery, in which it may be the survivor.

**Tests.** `moves::keep_the_quorum_when_the_domain_of_a_move_fails` in `crates/store/node`, which failed before the fix, and
`replace_a_lost_replica_that_a_cancelled_move_has_swapped_out` in `crates/store/controller`.

**Cost.** If the successor fails right after the swap, it is replaced like any failed voter, and the old node does not simply stay.
