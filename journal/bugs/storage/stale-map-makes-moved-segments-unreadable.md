# A query node that was cut from the controllers could not read moved segments

Found by a model tester of membership. After storage nodes joined, reads failed with "is not in this node's cluster map".

**Cause.** The log names replicas by ID, and only controllers supplied the map that resolves IDs.

**Fix.** While a heartbeat has no response, a query, storage or log node asks log nodes for their cached maps. It adopts a later
version that has the same final bootstrap ID and lists the node under the same ID. Relaying every heartbeat through log nodes lost:
a node should learn the log's map also while the controllers are down.

**Test.** `partitions::update_the_map_of_nodes_that_cannot_reach_the_controllers`.

**Cost.** While the controllers are down, each node sends one request to each of those log nodes every two heartbeat intervals. A
removed node that keeps running still gets no newer map, as intended.
