# Fewer FUSE requests for PostgreSQL

## Problem

A branch job made about 1,000 FUSE requests, a `tpcb-like` transaction 8, and a load 3 for each page. A request costs two wake-ups, which take longer than its work,
so only fewer requests help. [Requests in shared memory](postgres-file-requests.md) have since replaced FUSE, the page index and the write batches.

## The page index

`branch-jobs --engine postgres --tenants 2 --data-megabytes 40 --depth 3 --rate 8` with page caches of 500 MB, on a busy machine, one run each. The tracepoint
`fuse:fuse_request_send` counted the requests of the whole run, so the figures per job include a share of loading the data.

| | All requests | `READ` | `LOOKUP` | `WRITE` | `GETATTR` | `FSYNC` |
|---|---|---|---|---|---|---|
| [Cloned instances](postgres-zygotes.md) | 1,117 | 388 | 243 | 209 | 89 | 58 |
| With the index | 738 | 165 | 174 | 192 | 70 | 15 |
| With every change below too | 648 | 169 | 156 | 129 | 51 | 15 |

| Option | Result |
|---|---|
| A copy of the pages for each instance | Chosen. Writing and freeing it takes 5% of the query node's samples |
| One file of pages for a tenant's forks | Not built. The node would have to identify each version and reclaim the slots, and a compromised backend could read a sibling's pages |
| A fixed list of catalog pages | Not built. It misses the tenant's own tables, and what recovery reads |
| Freeing the pages after 2 s | Built first. On an overloaded machine a start took that long, the history learned little, and `READ` rose to 322. They are now freed when the instance stops reading |

A file in the index gets an `O_PATH` descriptor until it needs the volume. A call that the library does not replace therefore fails, instead of acting on another file.

## Write batches

`FUSE_WRITEBACK_CACHE` was [rejected](postgres-idle-costs.md#what-was-not-built). A batch cannot be private to a process, because any process may evict or read the next page.
Two mistakes hid most of the gain at first:

- A flush extended the file with `ftruncate`, for which the kernel drops all cached pages of a FUSE file. The `VACUUM ANALYZE` of `pgbench -i -s 20` then spent 4.6 of 8.6 s
  in 29,000 reads. `fallocate` keeps those pages.
- Every read flushed the file's batch. A scan that sets hint bits alternates reads and writes, so it made two requests for each page.

## Commit permits

A transaction called the node for each writing statement, and twice for its commit. Now a busy session calls it twice in 100 ms.
The node reads the announcements when it freezes WAL, and keeps each token's deadline in its own memory, so an instance cannot extend one.
The cost is that a commit can begin up to 100 ms after its token has expired, if the node has not ended the session by then.

## Confirmations

Each branch had a lock, so a statement could wait for one round trip before its own began. A session now joins its partition's next batch of reads directly.
The statement after `BEGIN` no longer waits for the confirmation that `BEGIN` started. The relay stays on the node's runtime, which already has only a few threads,
but it no longer reschedules its task to pass a request to its own confirmation loop.

## The gain of each change

Commit 545ab65c with temporary switches, built at `opt-level=2` without LTO, with PostgreSQL 15 on a quiet 32-core machine. Figures are medians of three alternating runs.

`branch-jobs --engine postgres --tenants 6 --data-megabytes 100 --depth 4 --rate 50 --warm-up 4 --duration 8 --lifetime-scale 0.1`, with page caches of 500 MB:

| | CPU per job, ms: instances | Query nodes | All | First row, ms: median | p99 | Read, ms: median | p99 |
|---|---|---|---|---|---|---|---|
| With an empty index | 91 | 77 | 199 | 88 | 112 | 2.2 | 12.7 |
| With the index | 74 | 64 | 168 | 76 | 99 | 1.5 | 5.2 |

`bench sql --engine postgres --scale 10 --clients 1,16 --run-seconds 1 --rounds 1`, and an import of the same data from a custom archive, with `ANALYZE`:

| | All changes | Without write batches and permits | With the lock for confirmations | Local server |
|---|---|---|---|---|
| Load, MB/s | 66 (55 to 70) | 28 | 75 | 119 |
| Import, s | 4.0 | 7.8, with permits | | 1.7 |
| Selects per second, 1 and 16 clients | 2,541 and 25,337 | 2,664 and 25,527 | 2,489 and 19,314 | 6,208 and 95,182 |
| `tpcb-like` per second, 1 and 16 clients | 243 and 1,787 | 230 and 1,636 | 236 and 1,683 | 781 and 5,837 |
| Its CPU per transaction with 16 clients, ms | 3.1 | 3.7 | 2.8 | 0.8 |

A load has few commits and `tpcb-like` few consecutive writes, so batches and permits share a column. Removing the lock costs writes 10% more CPU, probably for more messages.
A fork's first scan ran at 4.2 million rows a second, against 4.8 and 4.7 in the other two variants. The cause is unknown.

## What remains

Writes reach 31% of a local server, and selects 41% and 27%. The targets are 50% and 45%. With one client no change is outside the noise: each statement still waits for a
quorum's confirmation. In a profile of the query node under the branch job, 38% of the samples were in FUSE threads, and about a third of all were wake-ups and context switches.

| Not built | Why |
|---|---|
| Relay threads with their own connections to the log | They would remove the hand-offs between tasks in each confirmation. This is the next step for selects |
| Skipping the confirmation of a response without rows | `UPDATE 0` from a deposed owner is a stale answer too |
| A parallel restore | An [import](postgres-import.md) is atomic because it is one transaction on one connection |
| Batches for temporary files, and for WAL that leaves full buffers | They are most of the single-page writes that remain in an import |
