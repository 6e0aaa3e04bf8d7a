# The scrubber repaired a missing WAL by moving to a missing spare

**Found by** a model tester of membership changes.

**Symptom.** The WAL files of running log nodes were deleted. After the scrub, the nodes acknowledged commits into unlinked files, and a restart lost them.

**Cause.** The scrubber checked only active segments, and the writer reached a spare through its open handle. Recycling also took a missing file for a
finished rename, and kept its handle as a spare.

**Fix.** The scrubber opens each spare by name, and creates a missing one again. A recycled segment is opened under its new name. Treating a missing
spare as a damaged segment lost: the writer would pass through it, and acknowledge commits from it, even if nothing else was damaged.

**Test.** `scrubbing::restore_a_wal_whose_spare_segments_were_removed_too` in `crates/store/replication` failed before the fix.

**Cost.** One `open` per segment and scrub, and one per recycled segment, off the commit path.
