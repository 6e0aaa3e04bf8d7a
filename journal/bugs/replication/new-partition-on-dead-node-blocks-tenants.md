# Replacing a dead log node promptly stopped the creation of tenants

**Found by** a model tester of membership. A log node joined before the controller had noticed another's death. Every later creation of
a tenant timed out, and the dead node never drained.

**Cause.** The new node's partition listed the dead node. Founding takes every member and a move takes a leader, so it never started.
It had the fewest tenants, and received all new ones.

**Fix.** Only [founded partitions](emptied-partition-is-founded-again.md) receive tenants. The controller replaces an unfounded partition
that has a failed member with a new partition on healthy nodes. A log node also opens the stored groups that the map no longer lists, so that
they do not keep its WAL from being trimmed.

A partition in which an earlier release began a creation is not replaced, because it may hold that tenant. It starts once an empty node runs
at the dead node's address.

**Rejected.** Changing the members under the same partition ID: the old members may have founded the group unobserved, which gives two groups one ID.

**Test.** `bootstrap::replace_a_new_partition_that_lists_a_dead_node` in `crates/testing/simulator/tests/faults`, which failed without the fix.

**Cost.** Partition IDs can have gaps. A replaced partition leaves a group without tenants on its members, whose entries [compaction relocates](replaced-partition-fills-log-disk.md).
