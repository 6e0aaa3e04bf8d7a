# Damage in the manifest's log passed for a torn write

**Found by** a model tester of the storage nodes.

**Symptom.** With one replica, a flipped bit in `ID.log`, or a missing log or snapshot, let the node start silently and delete its intact layer files. With three replicas, a node deleted them before any peer had supplied a copy.

**Cause.** The first invalid record ended the log, and a missing file counted as empty.

**Fix.** `ID.count` holds the number of synced records, and is synced before a record takes effect. The log and its count are created before the snapshot that names them. Fewer valid records,
a missing file, or layer files without a snapshot are damage. Without replicas, the node refuses to start. With replicas, it quarantines the files, keeps the damaged manifest beside them,
and deletes them only when every partition reports that no segment lacks a replica. The same holds for the other files of a segment that lacks one.

**Rejected.** Looking for a valid record after an invalid one misses damage in the last record, and truncation. Logs of format 1 have no count, so they get only that check, at their one start.

**Tests.** `crates/store/layers/src/tests/manifest_damage.rs` flips, truncates and removes at every byte. `keep_the_files_of_a_corrupt_manifest_until_the_repair_ends` runs a whole cluster.

**Suspected, but not a bug.** A read error on the manifest at startup is `Internal`, not `Corrupt`, so the node exits and deletes nothing. `change_nothing_after_a_read_error_at_startup` keeps it so.

**Cost.** One more `fdatasync` for each manifest record; its time was not measured. The manifest's format is 2, and format 1 is converted at the first start. Quarantined files at first occupied
space during the repair, which [blocked it](quarantine-blocks-repair.md) on a disk that was over half full.
