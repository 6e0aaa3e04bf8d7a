# Keyed requests for a lost tenant kept getting 503

**Found by** a model tester with a recorded load. A forced recovery of the log had lost a tenant's creation. Each request with an `Idempotency-Key` was told that the tenant "has been created or undeleted meanwhile".

**Cause.** The controller refuses to store `tenant_not_found` for a listed tenant, and the query node took that for a concurrent creation.

**Fix.** If the directory lists a tenant without an operation in progress, and its partition has no record of it, the answer is `tenant_not_found` and names the recovery.

**Test.** `forced_recovery::refuse_to_omit_a_tenant_that_the_log_lost` in `tests/system/backup`.

**Open.** If the controllers lose a restorable deletion, such requests get 503 until the operator repeats it, because the tenant can still be undeleted.
