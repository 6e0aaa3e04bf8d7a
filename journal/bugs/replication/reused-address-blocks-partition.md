# A query node took a storage node for the log's leader

**Found by** a model tester of durability. A log leader was drained and removed, and a storage node joined at its address. A query node
that remembered the leader then failed every request of that partition with `invalid_argument`.

**Cause.** A node answered a method of another role with `InvalidArgument`, which the route to a leader takes as the leader's definite
answer. The controller likewise took it as a partition's final answer to a tenant change.

**Fix.** That answer is `Unavailable`, so every caller tries the other members. Forgetting a leader that the map no longer lists would
not help a node whose map is old.

**Test.** `addresses::find_the_leader_after_its_address_has_passed_to_a_storage_node` in `crates/testing/simulator/tests/faults`, which failed without the fix.

**Cost.** None.
