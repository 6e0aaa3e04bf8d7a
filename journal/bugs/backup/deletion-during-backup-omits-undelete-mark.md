# A deletion during a backup hid the tenant's earlier undelete

**Found by** a model tester of [the rule for undeleted tenants](keep-deletes-backup-of-reverted-undelete.md).

**Symptom.** An undeleted tenant was deleted again after `create` had copied it. After a rollback of all disks, `--keep` deleted that backup, with the only copy of a write.
Against a cluster of an earlier release, the same lookup also failed only after the whole copy.

**Cause.** `create` asked which tenants were live after an undelete only at its end.

**Fix.** It asks before the copy too, and lists a tenant if either answer does.

**Rejected.** Listing every tenant that has ever been deleted would retain each backup during which any tenant is deleted.

**Test.** `keep_the_backup_of_an_undeleted_tenant_that_is_deleted_after_its_copy` in the backup tests.

**Cost.** A second lookup for each tenant.

**Not covered.** A tenant's first deletion, its undelete, its copy and its second deletion, all within one pass of `create`.

**Covered later.** The pin's description now says whether the tenant has been undeleted, so the mark belongs to the copy itself, and both separate lookups are gone.
The test is `keep_the_backup_of_a_tenant_that_is_deleted_twice_in_one_pass`.
