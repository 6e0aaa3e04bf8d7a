# A collection that could not fit filled every storage disk at each sweep

**Found by** a model tester of plain use. **Partly open.**

**Symptom.** On disks of 420 MiB, a tenant stored 240 MB and deleted its oldest quarter. Every 10 s, another tenant's inserts then got `storage_full` for about a second, and no garbage was freed.

**Cause.** A collection ignored the free space, because only it can free garbage. It wrote until the disk was full and deleted its output, and the next sweep planned it again, on all replicas.

**Fix.** A collection is postponed, with an error in the node's log, while its estimated output exceeds the available space, reserve included. Such a collection would have failed.
The estimate counts ambiguous runs as garbage. A node that has only its reserve left skips the check: it refuses all writes anyway, and a high estimate must not keep it full.
The removal of a purged tenant is no collection, and is unchanged.

**Rejected**, without being built.
- Comparing with the space beyond the reserve, or cancelling as for a compaction, stops collections that succeed. The reserve exists for them.
- A backoff after the failure still fills the disks, only less often.
- Collecting only the newer layers that fit is a second rule, and frees nothing if the garbage is in the oldest layer.

**Test.** `postpone_a_collection_until_its_output_fits` in `crates/storage/tests/node/collection.rs`. `collect_garbage_while_only_the_reserve_is_available` guards against the first rejected option.

**Cost.** If the estimate is too high, a collection that would barely fit waits for more space, more garbage or a full disk.

**Open.** A collection that fits only with the reserve makes other tenants' writes fail until it ends, once: `tests/known_issues/collection_takes_disk_reserve.py`.
If the estimate fits and the output does not, the collection still fails at each sweep. That case was not reproduced. `CompactEverything` checks no space.
