# A stream on a removed node gave `unavailable` forever

**Found by** a model tester of the clients, with a temporary table on a query node that died and was removed.

**Cause.** Only a node at the baton's address could report `STREAM_EXPIRED`.

**Fix.** A node that cannot reach that address reports it too, once the cluster map lacks the node or lists it as lost. Doing so at the
first failure would have ended streams in a short network fault.

**Test.** `batons::expire_a_stream_whose_node_was_removed` in the Hrana tests. The fix has no cost.
