# A purge freed nothing on a full disk after a restart

**Found by** a model tester of the storage nodes.

**Symptom.** A purged tenant's files stayed, and every sweep failed to write `manifest.tmp`.

**Cause.** A data file was deleted only after a manifest change, which after a restart or a failed append needs space for a snapshot.

**Fix.** If the manifest is unwritable, the node renames each file that only the purged tenant uses to `TENANT.purged`, and truncates it. That marker removes the tenant's segments at startup, until the next snapshot. A start that can only sync the manifest in place also deletes the files that it does not refer to.

**Rejected.** A ballast file: whatever filled the disk can take its space. Deletion without a marker looks like damage at the next start.

**Test.** `remove_a_purged_tenant_after_a_restart_on_a_full_disk` in `crates/store/storage/tests/node/collection.rs`.

**Cost.** A new kind of file in the data directory.

## Tenants that have only shared files

**Found by** a model reviewer of the recorded bugs. A small tenant has no file of its own to rename, so its purge still freed nothing.

**Fix.** It gets an empty marker, which needs an inode and a directory entry, but no data block. The node then punches holes in the shared files.

**Test.** `free_shared_files_of_purged_tenants_while_the_manifest_is_unwritable` in `crates/store/storage/tests/node/dead_space.rs` failed before.
On three full ext4 file systems, a purge of 10 of 20 small tenants left 6.1 MB of layers on each with d95cb3f9, and 3.1 MB with the fix, in one run each.

**Not covered.** Without a free inode or directory entry, such a tenant still waits for a manifest write. So do replicas that have moved away: a marker removes
every segment of its tenant, and the tenant may still have others on the node. A purged branch needs a collection, which needs space for its output.
The `expect_failure_*` tests in that file show the last two.

**A second defect**, found by reading that path. After a purge with a marker, the node remembered the tenant as purged. If a forced recovery revived the tenant, the node
deleted its new segments once. It now forgets a tenant whose segments are gone. `keep_a_tenant_that_returns_after_its_purge_on_a_full_disk` failed before.
