# A recovered partition took a running partition for a destroyed one

**Found by** a model tester of forced recoveries, as a suspicion, and reproduced in the simulator. The list of `--force-recovery` named only the recovered partition's nodes.
The target of a lost move had one running node and no quorum. The recovered source served its outdated copy of the tenant.

**Cause.** Any error of a partition that the list omits counted as its destruction.

**Fix.** It counts as destroyed only if none of its nodes has answered the request for its cluster map.

**Test.** `lost_moves::wait_for_an_unlisted_partition_whose_node_responds` in `crates/testing/simulator/tests/faults/tenant_moves` failed before the fix.

**Cost.** The recovered partition waits while such a node runs without a quorum.
