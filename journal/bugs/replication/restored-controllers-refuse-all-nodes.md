# Restored controllers refused every node

**Found by** a model tester of [the refusal of revived maps](../storage/revival-overwrites-successor-segments.md). No release had it.

**Symptom.** All controllers rebooted on copies that preceded one query node's joining. They refused every other node for good, and `cluster status` reported no problem.

**Cause.** Any node ID that the controllers had not assigned counted as evidence of a revival.

**Fix.** Only a controller's ID does. A revival needs successor controllers, which joined after the old copy. The error now says to keep the data directory.

**Rejected.** Without the check, the successors' storage nodes adopt a revived map once its version passes theirs, and lose their evidence against the revived leader.

**Test.** `accept_nodes_after_a_rollback_of_the_same_controllers` in `crates/testing/simulator/tests/faults/revivals.rs`.
