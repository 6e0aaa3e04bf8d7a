# A rationed PostgreSQL tenant hung after `VACUUM FULL`

**Found by** a model tester of the storage nodes. **Partly open.**

**Symptom.** On nearly full disks, `SELECT`, `TRUNCATE` and `DROP` got no response within 30 s.

**Cause.** `VACUUM FULL` or buffered pages used up the share for deletions, and PostgreSQL cannot abandon a refused commit.

**Fix.** A rationed tenant has the state of an exhausted reserve, so only reads, `DROP` and `TRUNCATE` are accepted.

**Rejected.** Admitting every PostgreSQL commit would give one tenant the other tenants' space.

**Test.** `admit_deletions_of_a_rationed_postgres_tenant`.

**Cost.** `DELETE` and `VACUUM` are refused.

**Open.** On a small disk, the buffered pages can exceed the share: `expect_failure_postgres_tenant_cannot_delete_after_a_refused_commit`.
With the fix, `tests/known_issues/rationed_postgres_tenant_hangs.py` got responses to `SELECT` and `TRUNCATE`, but none to `DROP` within 30 s,
while the free space fell from about 100 MiB to the reserve. The cause was not determined. The refusals also name `max_storage_bytes` instead of the disks.
