# A stalled disk stopped a node's map updates

**Found by** a model tester of the core.

**Symptom.** A log leader with a frozen file system kept leading, and no repair or drain of its partition ended. A query node with one failed reads after their segments had moved.

**Cause.** The heartbeat loop awaited the write of the cached map, and received no map meanwhile.

**Fix.** During that write, the node takes newer maps from the log nodes. A leader with a stalled WAL also [hands over](unreachable-leader-keeps-leadership.md).

**Rejected.** Writing in the background would continue the heartbeats, so that the controller would never replace the node.

**Test.** `follow_the_cluster_map_while_the_disk_is_stalled` in `crates/testing/simulator/tests/faults/moves.rs`.

**Cost.** None.
