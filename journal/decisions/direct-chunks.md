# Taking bulk bytes off the log

## Problem

A load of 32 MB transactions wrote 13.8 disk bytes for each committed byte: 5.4 on the log nodes (three WALs, the zeros of new WAL segments, snapshots of the
backlog) and 8.4 on the storage nodes, which merged layers that shared no pages. Replication needs 3.

## Where a chunk is durable

| Design | Verdict |
|---|---|
| Replicas sync a chunk outside the log's order, and the commit names it once two have answered | Rejected on paper. A replica that loses its disk after the sync is repaired from the third, which may lack the chunk, and counts as complete. The next lost disk then loses an acknowledged commit. Moves and `--safe-to-stop` have the same gap |
| The log orders a reference, and replicas pull the chunk from the query node | Rejected on paper. A dead query node blocks every later commit of the segment, and each pull delays the one delivery request that all tenants share |
| **The query node uploads to memory, the log orders a reference, and the commit waits until the reference is trimmed** | Chosen. "Trimmed" already means "on two disks, and any replica without it is incomplete". No layer, manifest or repair format changes, and an abandoned upload takes no disk space |

Its price is that a replica cannot pass a reference whose chunk it has lost. The leader resolves that by a trim and a repair, or by an abort; see [Large commits](../../docs/internals/large-commits.md#failures).

**The log route stays.** The plan was to delete it. Without it, a large commit would fail whenever a query node cannot reach two storage replicas, or their disks are full, and
PostgreSQL's `DROP` must work on full disks. Requiring all replicas for an upload, with the log as the other route, also needs no rule for a slow third replica.
