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

## Disjoint layers

Compaction chose by size alone. A page range in the manifest would have changed its format, and page 1, which most transactions write, makes every range of the first segment overlap.
The compaction job now reads the page bitmaps that the layers' roots already have, and keeps a floor in memory. The costs are up to 48 more layers in a segment, whose roots a cold read loads one
after another, and about one file for each 10 to 30 MB instead of one for each segment. Neither was measured at a large size.

## What each change gains

The load is `INSERT ... SELECT randomblob(3990)` through one connection, on eight cores of a machine whose other cores, hyperthreads included, ran builds at a load average of 60 to 130. The builds are release builds without LTO.
Byte counts repeat within 0.2; rates vary by half. The two changes reduce different roles' writes, so one run shows both.

| Disk bytes for each byte, 32 MB transactions | Log | Storage | Sum |
|---|---|---|---|
| Before | 5.39 | 8.42 | 13.8 |
| Disjoint layers, and direct chunks after the first 2 MiB | 0.58 | 3.00 | 3.58 |
| Direct from the first chunk | 0.34 | 3.03 | 3.37 |

The log nodes' CPU time fell from 9.2 to 2.8 core-seconds per GB, and the storage nodes' from 11.3 to 4.9.

**Small stages lose.** The first version sent everything past 2 MiB directly. Each commit then forced a flush, and the small layers were merged again and again:

| Transaction, two runs each | Median before, ms | Direct, ms | Disk bytes before | Direct |
|---|---|---|---|---|
| 2.9 MB | 59, 66 | **111, 88** | 9.1, 8.8 | **12.8, 12.8** |
| 6.2 MB | 110, 113 | 105, 105 | 11.3, 11.0 | 8.1, 8.3 |
| 33 MB | 439, 413 | 336, 330 | 11.4, 10.7 | 3.7, 3.6 |

These runs ended without waiting for the last flushes and merges, which favors the earlier build. The threshold is now 8 MiB, and the builder estimates the stage's size at its first chunk.

## Wrong guesses that the simulator found

- A reference counted with its chunk's size in a delivery batch, so a batch held three. It now counts 16 KiB.
- The commit waited 30 s for its sync. In a test of 120 loads on a slow network, all 120 failed behind the log's other records. The wait now lasts while two replicas make progress.
- An upload expired after 120 s although its commit was still waiting. Each sync request now renews it.

## The rate misses its target of 250 MB/s

With 33 MB transactions, alternating runs gave 130, 78 and 80 MB/s before, and 142, 91 and 101 with direct chunks after the first 2 MiB. With direct chunks from the first, one run of 1 GB gave 121.
One transaction of 527 MB loaded at 206 MB/s. No run had an idle machine.

Samples of all nodes, in bins of 10 ms, show the phases of one 33 MB transaction of 324 ms. They do not overlap:

| Phase | ms | Limit |
|---|---|---|
| SQL, and the spill to a temporary file | 125 | One thread. A fifth of it is `randomblob` |
| Upload, while the replicas flush | 110 | The query node's only bulk thread: three copies through TLS and loopback TCP. It now has as many as it has workers; that change was not timed alone |
| The last flush, the trim and the commit's own record | 70 | One write of 512 KiB at a time on each replica |

The disk took 1.5 GB/s from three writers, which allows 510 MB/s, or 65 ms for this transaction. At 250 MB/s all phases together may take 131 ms, so the SQL phase must overlap the others.

**Sending chunks while SQL runs** was [built later](early-staging.md), in the last of these forms. SQLite may write a page again until its commit, and the erasure of free space may change it then. A stage must therefore be able to replace a page of an
earlier chunk. Both versions would have one key in a layer, which merges, version scans and digests do not allow; the commit would need a list of excluded pages in the manifest. Sending only table leaves, and starting again when one is rewritten, would help
an appending table without indexes and little else.

**PostgreSQL's load did not change.** `pgbench --initialize` at scale 20 ran at 62 and 56 MB/s beside a local server's 120 and 101, or 51% and 55% (before: 64% and 45%; target: 80%). Its pages compress to 85 MB with the WAL.
In a profiled run of 6.3 s, file requests waited 0.3 s for commits. The backend computed for 3.9 s, and the node's threads that serve its file requests for 2.7 s, so the limit is that path and not the log.

**Fifty PostgreSQL loads on starved log nodes still stall.** With 8 MB each and 0.08 cores for each log node, none committed in 92 s. The quiet tenant's 23 writes succeeded. Their commits of WAL are below 8 MiB, so they pass through the log.
In a second run of 62 s, two committed. The log accepted 306 MB, but the query nodes wrote 2,340 MB, and the log nodes won 26 elections, seven of them after a slow leader's handover to an equally slow peer.
A change of leader probably makes every record in flight be sent again. Not tried: uploading small stages too while the leader is short of CPU, and suspending handovers while all voters are slow.
