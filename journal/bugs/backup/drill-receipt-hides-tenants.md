# A test restore's receipt, or a recreated name, let a backup hide tenants

**Found by** a model tester of the repairs, and one of the operator's tools.

**Symptom.** A replacement cluster restored one tenant, and `create` succeeded. The next restore selected that backup, and neither restored nor named the others.
This followed a purged test restore beside another tenant, or the creation of empty tenants under the other names.

**Cause.** A receipt counted while any tenant of its time survived. Any tenant with a backed-up name counted as restored.

**Fix.** A receipt no longer counts once one of its names was restored again, once the cluster has restored from the newest backup and the receipt's is older, or
if the cluster has no restored tenant. A name counts only if it was restored. A restore with `--as` writes no receipt, and its copy counts only beside a new tenant of the original name.

`create` cannot be exact: a test restore of one tenant that is purged sends the same requests as a real restore and a deletion. So `restore` has its own check, which reads only
the roots. It names the tenants of any older backup that shares no tenant with a newer one, if no newer one has their names. `delete --keep` never removes such a backup.

**Tests.** The six of `replacement_clusters` in the backup tests. Each failed before. `recovery::separate_tenants_with_one_name` let a second cluster replace the first one's
backup with an unrelated tenant of the same name, and now names that tenant.

A model tester of this fix found that a tenant whose partition was unavailable still counted as restored, so one `create` during an outage ended the check.
Only a known restore source counts now. `pass::tests::count_no_tenant_of_unknown_origin_as_restored` failed before.

**Cost.** A restore lists all of the cluster's tenants for its receipt, and without a backup ID or names it reads every root. Neither was timed.
A replacement cluster that deletes one restored tenant and restores another again before its first backup is now refused. So is a new cluster that only creates the backed-up names.
