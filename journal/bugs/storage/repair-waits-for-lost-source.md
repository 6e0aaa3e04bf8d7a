# Repairs waited for a lost node

**Found by** a model tester of the storage nodes.

**Symptom.** After a silent node was lost, the cluster repaired about 11 segments a second.

**Cause.** A repair chose its first source at random, and held its slot for the connect timeout of the lost one.

**Fix.** Sources that the cluster map lists as healthy come first.

**Rejected.** Omitting the others fails if only they have the segment, or if the map is outdated.

**Test.** `repair_from_a_healthy_source_before_an_unreachable_one` in `crates/testing/simulator/tests/faults/segment_replicas.rs`.

**Cost.** None.
