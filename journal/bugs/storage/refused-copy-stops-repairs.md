# One refused copy excluded a storage node from every repair

**Found by** a model tester of [an earlier fix](move-keeps-unusable-target.md). No release had it.

**Symptom.** An empty node had refused a segment that exceeded its disk. It took no small segment of a dead node until its restart.

**Cause.** It counted as full until that segment would fit.

**Fix.** It counts as full only while enough other nodes can take every replica, and for five minutes after its last refusal.

**Rejected.** A limit per segment needs the segments' sizes in the placement.

**Test.** `repair_a_small_segment_on_a_node_that_has_refused_a_large_one` in `crates/testing/simulator/tests/faults/moves.rs`.

**Cost.** Balancing tries the large segment again every five minutes.
