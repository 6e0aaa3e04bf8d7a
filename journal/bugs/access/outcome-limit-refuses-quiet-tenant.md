# One tenant's outcomes made a quiet tenant's branch operations fail

**Found by** a model tester of the API. Beside a busy tenant and 100 idle ones, a tenant got 429 with 62 KB of outcomes.

**Cause.** The reserve was divided equally among all tenants with an outcome, although it was almost unused.

**Fix.** The reserve's bytes are counted separately, and it admits a tenant whose outcomes are no larger than its free part. One counter
for both lost: the busy tenant's revocations could then use up the reserve, and quiet tenants could block those revocations.

**Cost.** Snapshots of version 3 list the keys in the reserve.

**Test.** `admit_a_quiet_tenant_beside_a_busy_and_many_idle_tenants` in the catalog's tests.
