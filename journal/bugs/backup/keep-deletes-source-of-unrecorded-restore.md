# `delete --keep` removed the source of a running restore

**Symptom.** An operator restored an expired backup under a new name. The backup job's `delete --keep` removed it, and the restore failed.

**Cause.** `delete` learned of a restore only from a later `create`, and only if the tenant kept its name.

**Fix.** `restore` writes a marker for each backup that it reads. `--keep` retains a marked backup, and checks the markers again just before it deletes a root.

| Option | Result |
|---|---|
| Take the lock of `create` | A killed `delete` would delay a disaster recovery by ten minutes, and a long restore would fail the backup job. Not built |
| Keep the marker after every failed restore | Built. Four tests failed: a restore that finds its backup damaged then kept `--keep` from replacing that backup |
| Remove the marker when the command ends, and keep that of a killed one for a day | Chosen |

**Test.** `failed_tenants::keep_the_source_of_an_unrecorded_restore_for_a_day` in the backup tests.

**Limit.** A restore with read-only credentials [can write no marker](keep-deletes-source-of-read-only-restore.md).
