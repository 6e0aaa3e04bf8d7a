# A backup beside a running restore omitted most tenants

**Found by** a model tester of the operator's tools.

**Symptom.** `create` succeeded with about a tenth of 2,000 tenants, and the next restore selected it.

**Cause.** `create` waited for the restoring tenants to become live before it looked for a restore. After its last pass, it ignored new live tenants.

**Fix.** The check of [a partial restore](backup-after-partial-restore-hides-tenants.md) compares names. A tenant that was restored from the location during the
last pass counts as failed.

**Test.** `overlaps::keep_the_source_of_an_incomplete_restore` in the backup tests. The case of the last pass has no test.

**Cost.** None.
