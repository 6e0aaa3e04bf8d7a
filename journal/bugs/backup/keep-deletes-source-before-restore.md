# The backup job deleted the source of a restore that had not begun

**Found by** a model tester of earlier fixes.

**Symptom.** An operator purged a tenant to restore it in place. The job ran `create` and `delete --keep 1` first, which removed the only copy.

**Cause.** That purge cannot be told from a final one, and the last backup of a deleted tenant expired at once.

**Fix.** A tenant's last backup stays until a backup is published 24 hours after the first one without it. That first one stays too, because its modification time in the store dates the deletion.

**Rejected.** Keeping it for good makes `--keep` unbounded with short-lived tenants. Counting from the last backup's own time gives a daily job no grace.

**Test.** `overlaps::keep_the_last_backup_of_a_purged_tenant_for_a_day` in the backup tests. Two tests that expected the deletion at once now expect it after 25 hours.

**Cost.** Up to a day of additional backups, which hold the deleted tenant's pages unless they are deleted by ID.
