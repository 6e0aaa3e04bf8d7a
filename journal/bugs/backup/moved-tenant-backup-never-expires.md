# A move marked a tenant as undeleted, so its last backup never expired

**Found by** model testers of tenant moves and of the operator's tools. After a moved tenant's purge, `backup delete --keep` kept that day's backup of the whole cluster for ever.

**Cause.** The mark was inferred from `directory_version > 0`. A move raises that version too, even a cancelled one.

**Fix.** The tenant records whether only moves have raised it. A deletion or an undelete clears that flag.

**Test.** `moves::mark_a_tenant_as_undeleted_after_an_undelete_but_not_after_a_move` and `keep_only_the_undelete_marks_that_precede_an_upgrade` in `crates/store/catalog` failed before the fix.

**Cost.** One field in each tenant, and a catalog rule. A tenant that moved under add4b200 keeps its mark, because its catalog does not show whether it was also undeleted.
Its last backup must be deleted by its ID.

No rule of `--keep` can fix that with the stored data. The backups of such a tenant, and its purge in the log, equal those of a [reverted undelete](keep-deletes-backup-of-reverted-undelete.md), in which
that backup is the only copy of confirmed writes. `keep_retains_purged_tenant.py` shows it with the mark of an undelete.
