# A recovery with a list of survivors adopted one wrong clock

**Found by** a model tester of the replication fixes.

**Symptom.** The only voter's clock was 10 days ahead, and its two listed successors had correct ones. Restorable branches were purged, and TTLs stopped.

**Cause.** [The only voter compared its clock](forced-recovery-adopts-wrong-clock.md) with the members alone. Successors become members only when the lost nodes are drained.

**Fix.** It also asks the listed survivors, and dates no entry before half as many nodes as the list has have responded.

**Test.** `date_no_entry_by_a_wrong_clock_before_the_listed_successors_are_members` in `crates/store/replication/tests/groups/forced_recovery.rs`.

**That fix was incomplete,** as a model's audit of the records found. The manual says to remove the option afterwards. An only voter that then restarted, and reached no member, used its own clock.

**Second fix.** A start without the option reads the stored list before it removes the file, and uses those nodes' clocks. A leader with too few voters writes the file again.
A group without a leader does not, so the same list can recover it again. `date_no_entry_by_a_wrong_clock_after_restarts_without_the_list` failed before.

At first the file also stayed once the group had enough voters, so a model tester's next recovery with the same list was ignored. It is now removed then, which
`apply_the_same_list_again_after_a_start_without_it` tests.

**Cost.** Such a leader refuses entries while fewer than half of the listed nodes respond, as it does with the option. A shorter list ends that.

**Not covered.** A process that ends in the second or two between its start and that write loses the list.
