# A nested statement changed the storage quota's exemption of the outer one

**Found by** a model tester of the PostgreSQL fixes.

**Symptom.** An `INSERT` whose function dropped a temporary table stored 412 MB under a quota of 25 MB. A `TRUNCATE` whose `BEFORE` trigger ran a `DELETE` failed at the quota.

**Cause.** Each writing statement set the backend's `is_freeing_space`, and nothing restored it.

**Fix.** Each utility command and each run of the executor sets the flag for its duration, and restores it, also after an error.

**Rejected.** Letting only top-level statements set it. A `TRUNCATE` in a function would fail, and a `TRUNCATE` trigger could insert without limit.

**Test.** `storage_quota::accept_only_statements_that_free_space` in `tests/system/postgres`.

**Cost.** One more call to the node for each `DROP`, `TRUNCATE` and `VACUUM`, and four for each query of a `TRUNCATE` trigger that writes. The time was not measured.
