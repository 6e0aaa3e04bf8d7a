# A backup stored a relisted tenant under its former name

**Found by** a model tester of the operator's tools. A forced recovery of the controllers listed a tenant again as `recovered-ID`. The next `create` succeeded, but `restore --tenant recovered-ID` found no backup,
and a restore of the former name could return this tenant's rows.

**Cause.** `create` reused an unchanged tenant's whole entry, with its name. Before relisting existed, a tenant's name never changed.

**Fix.** Each pass gives an entry the name in its listing.

**Test.** `forced_recovery::store_a_relisted_tenant_under_its_new_name`.

**Cost.** None. A backup that already has the former name keeps it, and the next `create` has the right one.

**Still open.** If the recovery loses a tenant's creation, the relisted entry has the log's `created_at`, so a backup takes it for another tenant. It is copied in full, and its earlier backup is retained.
Without any other backed-up tenant, `create` takes the cluster for a replacement and refuses. `backup_refuses_only_relisted_tenant.py` shows it. Matching by ID would also accept a rolled-back cluster that has reused that ID.
