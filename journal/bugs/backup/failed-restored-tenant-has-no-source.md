# A restored tenant whose first backup failed was not restored

**Found by** a model tester of the operator's tools.

**Symptom.** A restore of the cluster reported that no backup had the tenant.

**Cause.** A restore changes the tenant's key, and the log reported its source only while the restore was incomplete.

**Fix.** `TenantVersion` has the source too. If the log partition was unavailable, the source is still unknown, and the error names `--tenant`, which finds the
earlier tenant.

**Test.** `failed_tenants::take_a_restored_tenant_from_its_source_until_it_is_copied` in the backup tests.

**Cost.** One more field in a message.
