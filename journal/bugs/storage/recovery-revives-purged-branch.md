# A forced recovery made collected positions readable again

**Found by** a model tester of the known limits.

**Symptom.** A branch whose purge the recovery had lost failed reads at first. After the next collection, it returned its parent's rows.

**Cause.** A rewrite replaced the segment's retained set with that of the current rules, so the segment forgot what it had collected.

**Fix.** For a tenant whose LSNs show a recovery, the new set is the intersection of both. A newer timeline stays in it only if its fork point does.

**Test.** `refuse_collected_positions_that_a_forced_recovery_retains_again` in `crates/store/layers/src/tests/scenarios.rs`.

**Cost.** Such a tenant's segments no longer share one set in memory.
