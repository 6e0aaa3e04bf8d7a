# Replacing a storage node filled every other disk

**Found by** a model tester of the core. Four storage nodes were 79% full, and one was lost. The others reached 100%, and every commit failed.

**Cause.** The planner exempted repairs from the limit of 85%, and a storage node began a copy without looking at its free space.

**Fix.** The exemption is gone. That limit takes seconds to reach the planner, which begins 128 repairs at once, so the target of a move also
declines a copy that, with its running ones, would reach the last tenth of its space.

**Option that lost.** Applying that check to every copy would keep a damaged or wiped replica on a nearly full disk from being repaired.

**Tests.** `placement::assign_no_repair_to_a_full_node` in `crates/store/catalog`, and `moves::copy_no_segment_into_the_last_space_of_a_new_replica`
in `crates/store/node`. Both failed before the fix.

**Cost.** Segments that do not fit keep two replicas until a node returns or is added. `RepairSegment` has a new field.
