# A recovery with a list of survivors adopted one wrong clock

**Found by** a model tester of the replication fixes.

**Symptom.** The only voter's clock was 10 days ahead, and its two listed successors had correct ones. Restorable branches were purged, and TTLs stopped.

**Cause.** [The only voter compared its clock](forced-recovery-adopts-wrong-clock.md) with the members alone. Successors become members only when the lost nodes are drained.

**Fix.** It also asks the listed survivors, and dates no entry before half as many nodes as the list has have responded.

**Test.** `date_no_entry_by_a_wrong_clock_before_the_listed_successors_are_members` in `crates/store/replication/tests/groups/forced_recovery.rs`.

**Not covered.** An only voter that restarts without the list, and reaches no member, uses its own clock.
