# `--keep` later deleted the last backup before a rollback

**Found by** a model tester of the operator's tools.

**Symptom.** The only backup of a lost commit was deleted after backups under 33 leader terms, and that of a lost tenant after a day.

**Cause.** An evicted pin term counted as continued, and an omitted tenant as deleted once the map version had caught up.

**Fix.** Both need evidence. An unknown continuation counts only for a backup without a pin history. A backup is also compared with the nearest
superseded one, and a history has 512 terms, so ordinary backups still expire. `create` stores in the root which omitted tenants the log knows as deleted.

**Rejected.** An unbounded history would grow in every snapshot and manifest.

**Test.** `keep_the_last_backup_of_a_tenant_that_a_rollback_lost` and `distinguish_continued_abandoned_and_evicted_pins`. No test needs the comparison with a superseded backup.

**Cost.** Backup format 4. `create` reads every root, and needs the partitions of the omitted tenants. A backup is retained, with a warning, if 512 terms
pinned one of its tenants before the next backup to its location.

A [reverted undelete](keep-deletes-backup-of-reverted-undelete.md) needed a further rule.
