# Successive bursts exhausted the outcome reserve

**Found by** a model tester of the catalog. After 16 tenants had each sent keyed requests until a 429, another got 429 with 147 bytes of outcomes.

**Cause.** The reserve admitted a tenant up to its free part, so each burst halved that part.

**Fix.** A further eighth of the limit admits a tenant whose outcomes are at most 1/64 of the remaining bytes. A constant share for each
tenant lost, because its total grows with the number of tenants.

**Cost.** Outcomes can occupy a further eighth of their limit.

**Open.** Bursts of hundreds of tenants of one partition within ten minutes still exhaust the reserve, because memory is bounded and eviction
would let a retry apply twice. `expect_failure_admit_a_new_tenant_after_bursts_of_400_tenants` shows it.

**Test.** `admit_a_new_tenant_after_bursts_of_32_tenants` in the catalog's tests.
