# `up` failed after `--query-nodes` was lowered and raised

**Found by** a model tester of membership.

**Symptom.** The third run exited, because `query-2` belonged to another address. After the second, `cluster status` listed the dropped node as unreachable.

**Cause.** The launcher forgot the node's address, but left its directory and its entry in the cluster map.

**Fix.** `topology.json` keeps such addresses until the launcher has removed them from the map. A query node that gets a new address loses its identity file and cached map.

**Rejected.** Deleting the directory would lose its queued audit events.

**Test.** `lower_and_raise_the_number_of_query_nodes` in `tests/system/cluster/deployment/up.rs`.

**Cost.** An optional field in `topology.json`.
