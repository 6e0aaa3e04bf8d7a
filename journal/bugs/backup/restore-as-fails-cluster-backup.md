# `restore --as` failed the backups of the cluster

**Found by** a model tester of earlier fixes.

**Symptom.** While a copy was restored under a name that a kept backup contained, `create` failed.

**Cause.** The [check for incomplete restores](backup-during-restore-deletes-tenants.md) compared only names.

**Fix.** The listing has the source of each incomplete restore. `create` fails only if the location holds that source under the tenant's name, or if the tenant has no source because its partition lost it.

**Rejected.** Checking only the newest backup fails for a copy that was purged just before, and misses a restore in place that follows a backup.

**Test.** `overlaps::back_up_during_a_restore_under_a_reused_name` in the backup tests. The tests of incomplete restores now interrupt a real restore.

**Cost.** One more lookup for each incomplete tenant.
