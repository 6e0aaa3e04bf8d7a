# A forced recovery of the controllers lost a tenant that had moved to a new partition

**Found by** a model tester of tenant moves. The tenant gave 503 for ever, and its name could be neither deleted nor restored.

**Cause.** The recovered map lacked the partition, and nothing listed it again. Before moves existed, such a partition held only tenants whose creation was lost too.

**Fix.** A node sends `ReadmitPartition` before it accepts a map that lacks a founded partition of its own map. For clusters whose maps have already been replaced, the leader of an unlisted partition with a moved tenant sends it too.

**Test.** `lost_moves::readmit_a_partition_that_the_controllers_have_lost` in `crates/testing/simulator/tests/faults/tenant_moves` failed before the fix.

**Cost.** A new controller command. Tenants whose creation was lost keep their space in a readmitted partition, as in any other. If its nodes are gone, it needs a forced recovery like any other.
