# Backups built on a corrupt pack, and `--keep` trusted a wrong increment

**Found by** a model review of the manual's caveats.

**Symptom.** After bytes of a shared pack had changed, `create` succeeded for up to 7 days with backups that could not be restored.
With a planted defect in the writer, `delete --keep` replaced the last right backup with an increment that differed from its digests.

**Cause.** Both checks had been [reduced for speed](../../decisions/backup-digests.md): `create` read each tenant once a week, and `--keep` read only unshared blocks.

**Fix.** `--verify-interval` defaults to 0. No store reports changed bytes without a read. `--keep` rebuilds each segment whose index or digests have changed.

**Tests.** `failures::build_on_no_corrupt_pack_by_default` and `digests::keep_the_backup_that_a_wrong_increment_would_replace` in the backup tests. Both failed before.
`costs::read_no_shared_pack_until_its_verification_is_due` expected `--keep` to read no shared pack, and now expects that only of an unchanged tenant.

**Cost.** Each `create` downloads the previous backup, and `--keep` the changed segments. This was not timed again; the earlier measurement for 40,000 unchanged tenants was 33 to 44 s instead of 1 s.

**Not changed.** A digest does not cover a size that is too large. Storage nodes know no size: the catalog's value is copied into the manifest under its checksum,
so there is no second source to compare it with. Only a planted defect has produced such a backup.
