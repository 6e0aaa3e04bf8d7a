# A deletion after a complete restore stopped all backups

**Found by** a model tester of the storage and backup fixes.

**Symptom.** A replacement cluster restored every tenant and deleted one. Each `create` was then refused.

**Cause.** The check of [a partial restore](backup-after-partial-restore-hides-tenants.md) took every absent name for an unrestored tenant.

**Fix.** A successful restore writes a receipt with its names and the keys of the cluster's tenants. `create` requires no name of its own cluster's receipts.

**Test.** `overlaps::back_up_after_the_deletion_of_a_restored_tenant` in the backup tests.

**Cost.** One small object for each restore. A restore with read-only credentials cannot write it, and warns.
