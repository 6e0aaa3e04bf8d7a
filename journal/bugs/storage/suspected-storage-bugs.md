# Suspected bugs of storage nodes

Model testers suspected these from reading the code. The first two do not repeat, on simulated disks or with real processes. There, `strace` injected one EIO into
the read of each of the manifest's three files, and a file size limit kept a replica with a corrupt layer from being repaired.

| Suspicion | Result | Test |
|---|---|---|
| One transient EIO on the manifest at startup deletes all layers | Only a checksum mismatch or a missing file counts as damage. A read error fails the start and changes no file, and the next start finds the segment whole | `change_nothing_after_a_read_error_at_startup` in `crates/store/layers/src/tests/manifest_damage.rs` |
| Status and `--safe-to-stop` count a damaged replica as complete | A replica with known damage makes its segment degraded, and its peers required. Damage that no read or scrub has found yet cannot be counted | `count_no_damaged_replica_as_complete` in `crates/testing/simulator/tests/faults/segment_replicas.rs` |
| The trimmer counts a damaged replica as durable | [Repeats in a simulation, and is fixed](trimmer-counts-damaged-replica.md) | `retain_the_backlog_while_only_one_intact_replica_holds_it` |
| A repair restarts indefinitely under heavy writes | [Repeats in a simulation, and is fixed](repair-restarts-under-writes.md) | `finish_a_repair_during_which_the_backlog_reaches_its_limit` |
| A retention snapshot that takes over 2 s stops collection | [Repeats in a simulation, and is fixed](slow-retention-fetch-stops-collection.md) | `collect_garbage_when_a_snapshot_takes_longer_than_the_retention_timeout` |
| `churn` with PostgreSQL tenants keeps rising | Repeats. In one run of 14 days on one storage node, disk use at the end of days 11 to 14 was 4.2 to 4.7 GB, and peaked at 2.98 times the compacted 1.73 GB. After [the fix for overwrites](overwrite-outruns-collection.md), one run of a development build had 2.1 to 2.9 GB on those days, and at most 3.6 GB. It no longer rises, but that is still above the target of 1.5 times. Both ran on an overloaded machine | `bound_the_disk_use_of_overwrites_at_the_quota` |
| `cluster verify` fails for 90 s after a disk fault | Does not repeat with real processes under writes. One node's layer file was corrupted, deleted or truncated, its disk was full for 30 s, or it restarted empty, twice each. `verify` passed again within 3 s | |
