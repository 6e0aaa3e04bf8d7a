# A collection that could not fit filled every storage disk at each sweep

**Found by** a model tester of plain use. **Open.**

**Symptom.** On disks of 420 MiB, a tenant stored 240 MB and deleted its oldest quarter. Every 10 s, another tenant's inserts then got `storage_full` for about a second, and no garbage was freed.

**Cause.** A collection ignored the free space, because only it can free garbage. It wrote until the disk was full and deleted its output, and the next sweep planned it again, on all replicas.

**Tried and undone** (335fd84). A collection was postponed while its estimated output exceeded the available space. A model tester showed that the estimate fails in both directions.
After deletions within new pages it was 163 MiB for an output of 70, so the garbage was never freed and its tenant stayed refused, which is worse than the bug.
After a small update of every row it counted only the deltas, and the disks still filled. A merge that measures its output without writing it was not tried.

**Rejected**, without being built.
- Comparing with the space beyond the reserve, or cancelling as for a compaction, stops collections that succeed. The reserve exists for them.
- A backoff after the failure still fills the disks, only less often.
- Collecting only the newer layers that fit is a second rule, and frees nothing if the garbage is in the oldest layer.

**Test.** `tests/known_issues/collection_fills_storage_disks.py`, and `collection_takes_disk_reserve.py` for a collection that fits only with the reserve.

**Later.** [The space ledger](../../decisions/storage-space-ledger.md) addressed what is open above, and its regression tests replace the expected failures.
