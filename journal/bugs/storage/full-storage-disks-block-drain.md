# Two full storage nodes could not be drained

**Found by** a model tester of the operator's tools.

**Symptom.** Two disks filled before a new segment's first flush. Their drain to two empty nodes never ended.

**Cause.** A move added one target, and then waited until every kept replica was complete. The other full node was among them.

**Fix.** While a removal would keep a full node that must leave too, the plan adds another target first. The old replicas are then dropped together.

**Rejected.** Doing so for every draining node would run the copies of ordinary drains at once.

**Test.** `drain_full_storage_nodes_that_have_never_flushed_a_segment` in `crates/testing/simulator/tests/faults/disks.rs`.

**Not covered.** Two draining nodes whose flushes fail despite free space still wait for each other. Stopping one of them makes it count as lost.
`expect_failure_io_errors_on_two_nodes_block_their_drain` shows it.

A full node that has not flushed a segment also blocks the drain of another node, as a model tester of untested fixes found. Draining both ends it.
Treating the full node as draining was not built: a drain takes precedence over failure domains, so a full disk would move two replicas into one domain.
`expect_failure_full_peer_blocks_drain` shows it.

**Later.** [The space ledger](../../decisions/storage-space-ledger.md) addressed what is open above, and its regression tests replace the expected failures.
