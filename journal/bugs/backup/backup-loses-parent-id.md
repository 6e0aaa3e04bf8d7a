# A restore lost a branch's parent, or chose a wrong one

**Found by** a model tester of earlier fixes.

**Symptom.** After a restore, `parent_id` and `branch tree` showed an unrelated branch with the name of a deleted parent, or no parent if that had been reset.

**Cause.** A backup stored only the parent's name, and the restore inferred the ID.

**Fix.** A manifest lists the live parent of each live branch, and the restore sets exactly those.

**Rejected.** A field in `BranchDescription` would change log entries, which have no version.

**Test.** `recovery::restore_parent_ids` in the backup tests.

**Cost.** Backup format version 3, and one record per 128 restored branches.

**Not covered.** Older backups lack the information, so their parents are still inferred.
