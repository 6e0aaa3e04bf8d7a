# `--keep` deleted the last backup of a reverted undelete

**Found by** a model tester of the [fix for rollbacks](keep-deletes-backup-before-rollback.md).

**Symptom.** A tenant was undeleted, written and backed up. All disks returned to a snapshot in which it was deleted. A day later, `--keep` deleted the only copy of those writes.

**Cause.** Any deletion in the log counted as evidence, also one that preceded the backup.

**Fix.** A root's `deleted_tenant_ids` also lists its own tenants that had been undeleted. A deletion counts only against a backup that does not list the tenant there.
Such a tenant had never been deleted, so no snapshot before that backup contains a deletion of it.

**Rejected.** Comparing the deletion's time or the pin history works only until the tenant is purged, which can directly follow the rollback.

**Test.** `keep_the_last_backup_of_a_reverted_undelete` in the backup tests. `omit_only_unnamed_tenants_that_stay_deleted` expected the last backup of an undeleted tenant
to expire, and now expects it to stay.

**Cost.** If a user deletes an undeleted tenant again, its last backup stays, with a warning that names the tenant, until it is deleted by its ID. `create` takes one more lookup for each tenant.
The format's layout is unchanged. A backup by an earlier build lacks the entry, so the rule applies from the next `create`.
