# The page file system and its mount

## Problem

Stock PostgreSQL needs a directory of files, and a timeline is an array of pages. A start makes about 400
file requests, and a commit must cost little more than one log append. Times were taken on a 32-core
virtual machine with a load average of 50 to 150 from other work.

## Format

The alternatives in this section were only reasoned about.

- A fixed range of page numbers for each file needs no allocator, but it makes every file its own segment.
  Extents that double in size keep a small database in one segment, and an inode in 128 bytes. Unused page
  numbers cost nothing, so the rounding is free.
- One metadata blob is simpler than hashed directories, but a start would read all of it. With 10 and with
  20,000 files, opening the file system and one file reads the same number of pages.
- WAL and data are committed separately, so they cannot share an allocator. They have separate ranges of
  page numbers instead. `page_count` then says nothing about size, and `engine_tag` holds the size.
- Each discard is a range in every node's index of changes, which forgets a timeline after 64 of them. A
  checkpoint frees at least one small file, so ranges of up to 32 pages are written as zeros instead.

## Blocking reads

An operation that lacks a page fails with the page's number and changes nothing. The caller fetches it and
repeats the operation. An asynchronous core would have held a lock across a storage read, and so blocked the
branch's commits. The model test starts every operation with no page at hand, which tests each restart.

## Kernel caching and split writes

With `direct_io` the kernel does not split a page's write, but each open and close is a request, and there
is no readahead. With the write-through cache, neither is a request, but a traced start had writes of
1,920 + 6,272 bytes. The file system therefore keeps the previous content of a partly overwritten relation
page, and commits that until the rest arrives. The writeback cache was rejected without a measurement: it
reorders writes, so the files would no longer be a copy from one instant.

A fork's start and first query, after 20 pgbench transactions, made 395 requests: 141 reads, 98 lookups, 92
writes, 24 syncs, 18 listings, 15 attribute reads and 7 others.

## Changes, each measured alone

| Change | Before | After |
|---|---|---|
| Start a commit at a WAL write only if its last page is not full, or at 768 KiB. `pgbench -i -s 10` | 2,200 to 3,800 commits, 7.5 to 11 s of log CPU | 163 to 171 commits, 1.5 to 1.7 s. The elapsed 7 to 9 s did not change |
| 2 FUSE threads instead of 16, with 8 jobs at once | 34 and 35 ms of their CPU per job | 16 and 18 ms. With 4 threads, 30 ms |

The first version started a commit at every WAL write, to overlap the `fdatasync` that follows. A bulk load
writes WAL one page at a time without a sync, so that guess was wrong for it. For the same reason,
`open_datasync`, which would save one request per commit, was not used.

The mount has one thread for every 8 cores, and at least 2. In a profile of the query node, 40% of the
samples were in the kernel's context switch and wake-up functions.

## Results and misses

| Measure | Result |
|---|---|
| One-row commit, median of 400, three runs | 3.23, 2.98 and 2.94 ms. A REST request that appends one small record took 2.92, 2.66 and 2.46 ms in the same runs |
| Log bytes per `pgbench -N` transaction | 280 to 420 |
| `pgbench -N` against a local server, alternating, 1 client | 235, 227 and 196 against 1,196, 708 and 766 a second |
| The same with 16 clients | 2,453, 2,298 and 2,486 against 13,575, 12,437 and 6,054 |
| `pgbench -i -s 10` | 7 to 9 s against 1.2 s |
| Scan of 134 MB in a new fork, one run | 135 MB/s from storage nodes, 650 to 700 from the node's cache, 950 to 1,440 from the kernel's |

The target of 80% of a local server is missed. A commit is within 1.2 times a replicated append, so the gap
is the append itself: three replicas syncing one busy disk, against one local sync. A bulk load is bound by
round trips, because version 15 extends a table and writes WAL one page per request. A trace at scale 5 had
15,749 writes of relations and 5,030 of WAL, at about 100 µs each, and only 29 syncs of WAL. Half of the query
node's samples were in context switches and wake-ups.

The scan above prefetched 2 MiB ahead. The distance now grows to 8 MiB. A cold scan of 600,000 pgbench rows took
255 and 344 ms before, and 146 and 208 ms after, in alternating runs.
