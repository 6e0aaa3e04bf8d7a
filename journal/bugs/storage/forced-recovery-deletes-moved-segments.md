# A forced recovery made storage nodes delete the only copies

**Found by** a model tester of membership changes.

**Symptom.** Segments moved while one log node was down, and the log was then recovered from that node. All 24 tenants became unreadable, and their layers were deleted.

**Cause.** The recovered catalog had the earlier placement. The sweep took "this node is not listed" as proof that the listed nodes held the segment.

**Fix.** The sweep sends `ApproveRemovals` for its unlisted copies. The leader asks the listed replicas, and approves only if every serving one is complete, intact and durable in the current
placement epoch. If each listed node lacks the segment, is lost or has been removed, the leader instead adds the holder as a replica, and an ordinary move copies from it.

**Rejected.** Rebuilding placements during the recovery would have to wait for every storage node. Comparing LSNs between storage nodes cannot relist a holder, and would keep copies with lost entries forever.

**Test.** `find_a_segment_whose_move_the_log_has_lost` in `crates/testing/simulator/tests/faults/segment_replicas.rs`.

**Cost.** One more request for each removal. A replaced copy stays while a listed replica is down. After such a recovery, the segment is unreadable until its holder's next sweep and the move.

**Elsewhere.** A [lost undelete](../branches/forced-recovery-deletes-undeleted-tenant.md) had a similar effect.
