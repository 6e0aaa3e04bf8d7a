# A third forced recovery reused lost LSNs

**Found by** a model's review of the inherent limits. Two recoveries under the rules of 94ad23a had moved a tenant's LSNs beyond the time, so a third continued directly
after the surviving LSN. A branch could show lost commits of another.

**Cause.** The time in microseconds was the only bound on lost LSNs.

**Fix.** The upgrade of the rules records by how much a tenant's last LSN exceeds the time, and a recovery continues from the time plus that offset. The upgrade precedes
every recovery. A fixed gap would give two recoveries from one copy the same LSNs.

**Test.** `random_recoveries::reuse_no_lost_lsn_that_earlier_rules_moved_beyond_the_time` in `crates/store/catalog` was an expected failure.

**Cost.** A new rule, and one number for each tenant.
