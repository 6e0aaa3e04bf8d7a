# `restore ID --tenant` refused a failed tenant

**Found by** a model tester of the operator's tools.

**Symptom.** The command failed although an older backup had the tenant.

**Cause.** The search for the named tenants ignored the backup's failed ones.

**Fix.** With an ID, a failed tenant counts as contained, and is taken from an older backup.

**Test.** `failed_tenants::restore_a_failed_tenant_from_its_last_backup` in the backup tests.

**Cost.** None.
