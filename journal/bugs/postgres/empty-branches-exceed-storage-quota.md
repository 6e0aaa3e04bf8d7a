# Empty branches grew a tenant's storage without a bound

**Found by** a model tester of access and quotas.

**Symptom.** With a quota of 10 MiB, 50 empty branches stored 286 MB.

**Cause.** The first login copies a whole data directory. The log admits every commit of PostgreSQL, and only statements checked the quota.

**Fix.** The copy of the template fetches the tenant's storage state, and fails with 53100 unless that is within the quota. This also ends such a login's wait on full disks.

**Rejected.** A refusal of the branch's creation would miss branches that are all created before the first login.

**Test.** `storage_quota::initialize_no_empty_branch` in the PostgreSQL tests. It failed before.

**Cost.** One round trip to the log for each empty branch. Concurrent first logins can each add one template, about 6 MB, beyond the quota.
