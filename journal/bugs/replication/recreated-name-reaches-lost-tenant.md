# The admin token reached a lost tenant after its name was reused

**Found by** one CI failure of `forced_recovery::back_up_after_a_recovery_of_the_controller`. After a forced recovery of the controller from an
older disk, the first `CREATE TABLE` in a new tenant failed with "table t already exists".

**Cause** (from reading the code; the failure was not reproduced on a cluster). A query node's directory mirror follows the controller asynchronously, and after
an outage its watch request waits for a retry delay. A stale entry is normally harmless, because the catalog rejects the ID of a deleted tenant.
A tenant whose creation the recovery lost was never deleted, so the catalog accepts its ID. Directory versions are not reused: a recovery advances them to the current time.

**Fix.** Before a query node acknowledges a creation, an undelete or the start of a restore, it compares the tenant's ID with its mirror.
If they differ, it resolves the name at the controller. Storing the ID directly would let the retry of an older creation overwrite a newer entry.

**Test.** `replace_lost_tenant_after_name_refresh` in `crates/query/auth/tests/stale_mirror.rs`, whose mock controller never answers the second watch request.

**Second fix.** Other query nodes still reached the lost tenant. The controller now [lists it again](recovery-leaves-unlisted-tenant.md) before it accepts a creation, so the name stays in use.

**Open.** If the tenant's partition is silent during that search, or an earlier release created the tenant, the name is free. Another query node then
sends the admin token's requests to the old tenant until its mirror receives the new creation.
`expect_failure_name_of_a_lost_tenant_is_free_while_its_partition_is_down` in `crates/testing/simulator/tests/faults/tenant_moves` shows the reuse.

| Option (reasoned, not built) | Why it lost |
|---|---|
| Refuse creations until every partition has answered, [like purges by name](recovered-name-purges-other-tenant.md) | A recovery can continue without a destroyed partition. No tenant could then be created or restored from a backup. Without a new stored field, every later leader would repeat the wait |
| Put the directory's version in the admin token's lease | The lease precedes the creation, so the creation would have to wait for every query node's lease |
