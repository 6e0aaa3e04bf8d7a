# A cancelled move left a purged tenant's rows in the WAL of the target's former leader

**Found by** a model tester of tenant moves. The target's leader wrote the copy, and lost its leadership before it had replicated it. Its WAL still had a row 75 s after the purge.

**Cause.** Only the state machine requested an erasure. The next leader truncated the entry, so the target never learned of the move, nor of the purge.

**Fix.** Every truncation requests an erasure. That also covers a write that reaches a deposed leader of the source. A restart and an installed snapshot already request one.

**Test.** `tenant_moves::cut_links::erase_a_copy_that_only_a_deposed_leader_has_stored` in `crates/testing/simulator/tests/faults` failed before the fix.

**Cost.** A node that truncates entries writes new snapshots of its replicas, at the pace of other erasures.
