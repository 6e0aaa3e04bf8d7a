# After a drill, a partial restore's backup hid tenants

**Found by** a model tester of the storage and backup fixes.

**Symptom.** A replacement cluster restored and purged every tenant, and restored one again. Its backup became the default source.

**Cause.** The drill's tenants had the former cluster's IDs, so their purges passed for deletions of the originals.

**Fix.** Deletions are no evidence if a tenant was restored under its own name, and a receipt or marker shows an earlier restore.

**Test.** `overlaps::back_up_after_the_deletion_of_a_restored_tenant` in the backup tests.

**Cost.** After a drill, a cluster that restores one tenant in place and deletes all others before its next backup needs another location.
