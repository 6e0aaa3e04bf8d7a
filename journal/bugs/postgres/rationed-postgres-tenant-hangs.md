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
while the free space fell from about 100 MiB to the reserve.

## Why the free space fell

A model sampled the tenant's counters and the nodes' reports during that script, on disks of 260 MiB.

1. At the refusal, about 35 MiB of table pages are still buffered. Their commit is staged, and is refused midway.
2. The abort of the stage lowers the tenant's size, which ends its refusal. 50 ms later the volume staged the same pages again. Storage nodes flushed those
   chunks, and freed them only seconds later. In three runs, `written_bytes` reached 229, 257 and 620 MiB, for at most 150 MiB of stored data.
   The disks fell below their reserve in each, which refuses all tenants.
3. Once an attempt succeeds, the tenant exceeds its share for deletions, or the disks have only their reserve. The WAL of `DROP` is then refused.

**Fix of the second step.** A refused commit of at least 1 MiB of table pages waits 10 s before its next attempt. Commits of WAL do not wait.
In three runs, `written_bytes` reached 85, 128 and 161 MiB. `delay_only_staged_data_that_full_disks_refuse` in `crates/query/volume` tests the rule.
After space returns, a write that waits for that commit can take 10 s longer.

**Still open.** The third step remains, and one of those runs hung. The refusal also ends briefly after a flush or an abort, and that run's
`VACUUM FULL` was accepted. A full fix must either reserve disk space for each instance's buffered pages, or let `DROP` remove pages from a refused commit.
Neither was built.

**Later.** [The space ledger](../../decisions/storage-space-ledger.md) addressed what is open above, and its regression tests replace the expected failures.
