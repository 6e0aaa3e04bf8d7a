# A repeated creation got `outcome_unknown` every time, once its tenant was deleted

**Found by** a model tester with a recorded load. An undelete and a move had the same effect.

**Cause.** The controller replayed the outcome, but the response describes the tenant, and every failure to read it counted as an unknown outcome.

**Fix.** With an `Idempotency-Key`, a deleted tenant gives `tenant_not_found`, as for other retries, and the message says that the change was applied.
A PostgreSQL tenant's creation no longer fails because its `main` has been deleted since.

**Test.** `end_the_retries_of_a_deleted_tenants_creation_and_undelete` in `tests/system/api/rest_api`, which covers SQLite.
