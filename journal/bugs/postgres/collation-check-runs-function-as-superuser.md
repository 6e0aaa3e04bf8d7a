# A partition key's function ran as the superuser after a library change

**Found by** a model tester of [the export's search path](../import-export/export-runs-unprivileged-operator.md), who looked for the same mistake elsewhere.

**Symptom.** A write token created a partition key that called a function. After a change of ICU, that function made `postgres` a superuser.

**Cause.** The superuser formatted each check, and `pg_get_partition_constraintdef` evaluates the constant parts of the parent's key as the current user.

**Fix.** The unprivileged role that runs the checks also formats them, in read-only transactions. The superuser only reads the catalogs.

**Test.** `collations::evaluate_no_partition_key_as_the_superuser` in the PostgreSQL tests.
