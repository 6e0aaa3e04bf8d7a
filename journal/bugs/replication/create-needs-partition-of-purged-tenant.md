# `backup create` needed the log partition of a purged tenant

**Found by** a model tester of [the confirmation of deletions](../backup/keep-deletes-backup-before-rollback.md). While a partition without live tenants was
down, `create` failed after 61 s.

**Cause.** A failed lookup of an omitted tenant failed the backup.

**Fix.** The lookups end at the first one that fails or takes 10 s. The remaining deletions are unconfirmed, so `--keep` retains their last backups until a
later backup confirms them.

**Test.** `forced_recovery::back_up_without_the_partition_of_a_purged_tenant` in the backup tests.
