# Erasing purged tenants from the log nodes

**Problem.** A model reviewer found a purged tenant's row as plain text in all three log nodes' WAL files, 600 s after the purge. The WAL dropped bytes only when
128 MiB of newer ones arrived. Pages also stayed in a snapshot that was taken while they were in the backlog, and in recycled segments until new batches overwrote them.

**Design.** A partition requests an erasure, and `crates/store/replication/src/erasure.rs` performs it for the node's whole WAL. The WAL fills its spares with zeros and moves to one.
After 20 s, all earlier segments expire. The existing compaction then takes snapshots and purges their entries, and the WAL removes each segment or overwrites it.
The purge's own entry is in an expired segment, so the snapshot that replaces it lacks the tenant.

| A request follows | Because |
|---|---|
| A tenant's purge or expiry | |
| A rejected record with pages of a purged tenant | It can reach the WAL after the purge |
| Each load of a replica | A restart loses the progress of an erasure. A leader's snapshot hides the purges in it. A removed replica learns of no later purge |
| The application of an entry that was copied to the end of the WAL | The copy escaped the erasure that ran while its replica waited |

An erasure also removes quarantined `corrupt-*` files once no replica is stale. The file of an abandoned snapshot transfer is removed after 40 s.

| Other option (reasoned) | Why it lost |
|---|---|
| Expire every segment by age | Light traffic would rewrite a large catalog for ever, without any purge |
| Overwrite the tenant's pages inside the entries | Replicas' logs would differ, and a crash during the rewrite would damage synced batches |
| Encrypt pages with a key for each tenant | The key would be in the same log, and existing files would stay readable |
| Store the progress of an erasure | It saves one snapshot after a restart, but needs a format change and misses purges under earlier releases |
| Remove spares instead of overwriting them | Another program could take the space that deletions need on a full disk |

**Cost.** An idle node writes one snapshot of each partition and up to 48 MiB of zeros for each erasure. The delay grows by 1 s for each 8 MiB of snapshots without their backlog, which bounds
the writes under continuous purges. A follower that lags by more than the delay gets a snapshot.

**The same change for disk use.** After a backlog of large commits, a node [kept up to 304 MiB](../bugs/storage/log-disk-stays-used-after-purge.md). The window now counts bytes instead of segments, a recycled segment
returns to 16 MiB, and an idle WAL writes one empty batch to release the segments that no entry needs.

**Tests.** Three tests in `crates/testing/simulator/tests/faults/log_disk_use.rs` use the default settings. Every simulator seed searches the log nodes' files for the random pages of purged tenants, once after the faults
and once at its end.

**Not covered.** A purged branch is garbage like any other, [as on the storage nodes](../bugs/storage/purged-tenant-stays-on-disk.md).

**Review.** A model reviewer found two ways in which an erasure stalled the WAL of a full disk until space returned. Each has a test in `crates/store/replication/src/wal/tests.rs` that failed before its fix.

| Stall | Fix |
|---|---|
| After a restart, a spare whose creation had been interrupted could not be filled with zeros. The erasure retried for ever, and held all other spares | Recovery removes an incomplete spare |
| The writer reached the end of its segment while the spares were being overwritten. Its batch then had to extend the file | A writer whose segment is half full keeps one spare, which counts as unclean |

No acknowledged entry was lost in 900 crashes and power losses during continuous erasures. New fault tests of quarantined files, relocated entries and abandoned transfers found no fault.
The simulator's replica check compares the same pages on the same replicas as before; only its `wait_lsn` is now current.
