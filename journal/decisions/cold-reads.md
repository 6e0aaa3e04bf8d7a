# Reading a cold SQLite database in batches

## Problem

Read-ahead followed page numbers only. A table with random keys has its leaves scattered, so its cold scan made one storage request
for each page, and reached 7 MB/s. A branch job on a cold tenant of 540 kB made 33 requests, one after the other.

## Decision

| Rule | Trigger | Reads |
|---|---|---|
| Sequential scan, as before | Four misses at most 16 pages apart | Windows of 8 to 256 page numbers, up to 1,024 pages ahead |
| Tree scan | Misses on four adjacent children of one interior page, or on one leaf of `sqlite_schema` | The same windows, of the next pages in key order |
| Group | Any miss, while the whole database fits in the free part of the cache | Its aligned eight pages, or a whole database of up to 1 MiB |
| Small database | A transaction's fourth miss | A whole database of up to 1 MiB, also when the cache is full |

The last two are guesses, so they stop once the tenant has used half of its burst of page reads.

A tree scan keeps the remaining pages of each level that the transaction has passed through. When one level runs short, it reads up to 16 pages
of the level above in one request. With keys of 32 characters, an interior page has about 15 children, so a prototype that prefetched the children of
one page made 2,581 requests for 55 MB. This design makes 211.

A hit costs one test of the page's type. The transaction remembers only the numbers of its last 32 interior pages, and parses them at its fourth miss.

## Measured

Release builds without LTO. Each scan follows a restart of the storage and query nodes, and reads flushed layers from a disk that other programs used too.
The query node's cache is 64 MiB, so groups do not apply. The nodes share eight cores.

| Cold scan | Before | After |
|---|---|---|
| 165 MB with random keys, MB/s | 7, 7 | 109, 256 |
| Its storage requests | 40,237, 40,331 | 1,001, 1,000 |
| 132 MB with sequential keys, MB/s | 290, 489 | 337, 296 |
| Its storage requests | 140, 139 | 139, 140 |

On an idle 32-core VM, the plain release build reached **235 and 236 MB/s** with random keys (target: 200), and **458 and 473** with sequential keys (target: 500).
The limit on bulk bytes in flight is not the cause of that miss: with 128 KiB and with 8 MiB, the scan reached 450 MB/s too. The scan takes 0.3 s and includes
the first connections to the storage nodes. With a cache of 1 GiB, whose memory the process touches for the first time, it reached 362. It was not profiled.

A branch job on a cold tenant of 540 kB makes 1.0 storage requests instead of 33.

## Wrong guesses

- **Groups of eight together with the fourth miss** left a cold job at 14.8 requests. The groups kept each transaction below four misses, so the
  database was never read whole. The group of a small database is now all of it.
- **A small database is not read whole at its first miss when the cache is full.** A lookup of one row would then read 128 pages for three, and wait among the
  bulk reads. That is what each quiet tenant of `bench noisy-neighbor` does. This was reasoned, not measured.
- **Counting reads as the distance of a scan** stopped a descending scan from growing its windows: 565 requests instead of under 200. Only a tree scan counts
  reads, because its windows are not in page order.

## Not done

- Rows that a scan of an index looks up in their table are still read one at a time. Prefetching them needs the rowids in the index's leaves.
- A scattered leaf still costs one disk read, so the disk's operations per second limit that scan.
