# Successive bursts exhausted the outcome reserve

**Found by** a model tester of the catalog. After 16 tenants had each sent keyed requests until a 429, another got 429 with 147 bytes of outcomes.

**Cause.** The reserve admitted a tenant up to its free part, so each burst halved that part.

**Fix.** A further eighth of the limit admits a tenant whose outcomes are at most 1/64 of the remaining bytes. Bursts of 400 tenants still exhausted
that, as they would any shared reserve, and eviction would let a retry apply twice. So each tenant may also keep 8 KiB, whatever the others use.
That option had lost at first, because its total grows with the number of tenants. But so does the rest of the catalog, and only the administrator creates tenants.

**Cost.** Outcomes can occupy a further eighth of their limit, and 8 KiB for each tenant. While the shared memory is used up, a tenant gets the
documented 429 after about 30 forks and their deletions in ten minutes.

**Tests.** `admit_a_new_tenant_after_bursts_of_32_tenants` and `admit_a_new_tenant_after_bursts_of_400_tenants` in the catalog's tests.
