# `delete --keep` removed the source of a restore with read-only credentials

**Found by** a model tester of the backup fixes.

**Symptom.** The restore warned and began. `delete --keep` removed its backup, so it failed and could not be repeated.

**Cause.** A restore that could not write its [marker](keep-deletes-source-of-unrecorded-restore.md) continued without one.

**Fix.** It fails before it restores anything. `--read-only` skips the marker, for a location that cannot be written and whose deletions the operator has suspended.

**Rejected.** Freeing a deleted backup's objects a day later would keep purged tenants' data longer, and protect no restore that takes longer.

**Test.** `failures::refuse_a_restore_that_cannot_write_its_marker` in the backup tests. It failed before.

**Cost.** A script that restores with read-only credentials needs the option.
