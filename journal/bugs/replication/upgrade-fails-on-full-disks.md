# A node with a full disk exited at its first start after an upgrade

**Found by** a model tester of the operator's tools.

**Cause.** The node raised the version of its `identity` file, and of each group's, through a temporary file.

**Fix.** If that fails, it overwrites the file, which lies within one allocated block. A torn write gives a corrupt file, which the next start replaces, or treats as a stale replica.

**Test.** `upgrades::start_on_a_full_disk_after_an_upgrade` in `crates/testing/simulator/tests/faults` failed before the fix.

**Open.** A copy-on-write file system needs free space for an overwrite too.
