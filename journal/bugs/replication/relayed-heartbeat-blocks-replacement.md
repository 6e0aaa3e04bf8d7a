# Relayed heartbeats prevented the replacement of partitioned storage nodes

Found by a model tester of the relays. Two of five storage nodes reached only a query node. They received no records but stayed
`healthy`, so no spare replaced them, and writes failed with `quota_exceeded` once the backlog was full. No release had this bug.

**Cause.** The fix in [journal/bugs/branches/fork-read-needs-log-link.md](../branches/fork-read-needs-log-link.md) let query nodes relay a storage node's
requests to every leader, including its heartbeats. Record delivery is not relayed.

**Fix.** Only requests to log partitions use relays outside the group. Deriving a node's state from the log leaders' reports
lost: it needs new messages, and a rule for leaders that disagree.

**Test.** `partitions::mark_a_storage_node_that_reaches_only_a_query_node_as_lost`.

**Cost.** A storage node that is cut only from the controllers is replaced again. From reading: one that is also cut from the log
nodes receives no new cluster map, so its relayed requests start from the log replicas of its cached map.

**Later.** A storage node that is cut only from the log nodes is [replaced too](../storage/storage-node-cut-from-log-is-never-replaced.md).
