# A purge freed nothing on a full disk after a restart

**Found by** a model tester of the storage nodes.

**Symptom.** A purged tenant's files stayed, and every sweep failed to write `manifest.tmp`.

**Cause.** A data file was deleted only after a manifest change, which after a restart or a failed append needs space for a snapshot.

**Fix.** If the manifest is unwritable, the node renames each file that only the purged tenant uses to `TENANT.purged`, and truncates it. That marker removes the tenant's segments at startup, until the next snapshot. A start that can only sync the manifest in place also deletes the files that it does not refer to.

**Rejected.** A ballast file: whatever filled the disk can take its space. Deletion without a marker looks like damage at the next start.

**Test.** `remove_a_purged_tenant_after_a_restart_on_a_full_disk` in `crates/store/storage/tests/node/collection.rs`.

**Cost.** A new kind of file in the data directory.

**Not covered.** Files shared with other tenants, and replicas that have moved away, still wait for a manifest write.
