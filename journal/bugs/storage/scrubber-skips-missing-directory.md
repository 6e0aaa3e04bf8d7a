# The scrubber left commits in unlinked WAL files

**Found by** a model tester of the replication fixes.

**Symptom.** The WAL's directory was deleted, or each segment was replaced by an empty file. After the scrub, a commit was acknowledged and lost at the restart.

**Cause.** Nothing created the directory again. A [spare](scrubber-skips-spare-wal-segment.md) whose name could be opened kept its old handle.

**Fix.** The scrubber creates the directory, and replaces the handle of every spare.

**Test.** `restore_a_wal_whose_files_were_replaced_or_whose_directory_was_removed` in `crates/store/replication/tests/groups/scrubbing.rs`.

**Cost.** A spare that was replaced by a shorter file is not preallocated again.
