# Suspected bugs of storage nodes

Model testers suspected both from reading the code. Neither repeats, on simulated disks or with real processes. There, `strace` injected one EIO into
the read of each of the manifest's three files, and a file size limit kept a replica with a corrupt layer from being repaired.

| Suspicion | Result | Test |
|---|---|---|
| One transient EIO on the manifest at startup deletes all layers | Only a checksum mismatch or a missing file counts as damage. A read error fails the start and changes no file, and the next start finds the segment whole | `change_nothing_after_a_read_error_at_startup` in `crates/layers/src/tests/manifest_damage.rs` |
| Status and `--safe-to-stop` count a damaged replica as complete | A replica with known damage makes its segment degraded, and its peers required. Damage that no read or scrub has found yet cannot be counted | `count_no_damaged_replica_as_complete` in `crates/node/tests/faults/segment_replicas.rs` |
