# A killed `create` left partial packs for good

**Found by** a model tester of backups.

**Symptom.** Files `pack-…#1` stayed in a directory through every `delete`, with pages of a purged tenant.

**Cause.** `LocalFileSystem` stages an object under such a name, and omits it from listings.

**Fix.** `delete` removes the staged packs, indexes, manifests and roots while its lock excludes `create`.

**Rejected.** Staged locks stay: they are empty, and another command may be writing one.

**Test.** `failures::remove_partially_written_objects` in the backup tests.

**Cost.** One more pass over the directories.
