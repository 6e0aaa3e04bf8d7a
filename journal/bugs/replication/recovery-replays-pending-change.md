# A recovered controller replayed a pending change after it had compared its tenants

**Found by** a model tester of the core. The surviving controller had a tenant's deletion in progress, and the lost entries had its end and an undelete.
After `--force-recovery`, the live tenant was in no list until the next election. In the opposite case, a deleted tenant stayed listed.

**Cause.** `relist_lost_tenants` compared each partition once, before the replayed operation ended. The partition ignored the repeated record,
but the directory applied the operation's end.

**Fix.** The leader waits up to 1 s for the operations that are pending when its term starts. It compares the partitions again whenever one of the remaining
operations ends, so an operation whose partition is down does not block the others. A purge by name waits for all of them.

**Test.** `repeat_a_lost_change_that_follows_a_pending_one` in `crates/testing/simulator/tests/faults/tenant_moves/relisted_tenants.rs` failed before the fix.

**Cost.** In a recovered cluster, names wait up to 1 s longer after an election during a change. An operation that takes longer leaves the directory stale
from its end until the next comparison: 250 ms, and up to 2 s more while another partition is silent.
