# A restore without PostgreSQL skipped the SQLite tenants

**Found by** a model tester of the operator's tools.

**Symptom.** With 16 PostgreSQL tenants first, the command failed after 60 s and never tried the others.

**Cause.** A node without usable PostgreSQL answered `unavailable`, and one such tenant ended the whole restore.

**Fix.** That refusal is now permanent. Other unavailable tenants, such as those of one partition, fail alone, until 64 have done so in succession.

**Rejected.** Without that limit, a cluster that is down would take 60 s for every 16 tenants.

**Test.** `failures::refuse_a_postgres_tenant_permanently_without_postgres` in the backup tests. No test covers an unavailable partition.

**Cost.** A restore into an unavailable cluster fails after up to four minutes instead of one.
