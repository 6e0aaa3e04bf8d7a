# `--keep` had no grace period for backups with `--tenant`

**Found by** a model tester of the cluster fixes.

**Symptom.** A job ran `create --tenant acme --tenant other` and `delete --keep N`. After `acme` was purged and its name reused, the purged tenant's last backup was deleted within N runs.

**Cause.** The [grace period](keep-deletes-source-before-restore.md) covered only backups of the whole cluster, although a backup of any selection can supersede one with an omitted tenant.

**Fix.** Omissions are tracked for each selection.

**Rejected.** Never superseding a backup whose named tenant was replaced. A job would then keep one backup for each replacement.

**Test.** `overlaps::keep_the_last_backup_of_a_purged_tenant_for_a_day` in the backup tests, with both kinds of selection.

**Cost.** Up to a day of additional backups, as for the whole cluster.
