# Fewer file requests and storage reads for a PostgreSQL job

## Problem

Pagefork's nodes took 83 to 91 ms of a branch job's CPU, and a job had [over 130 file operations that waited](../measurements/postgres-job-without-fuse.md).
A profile had no function above 2% of a node's time. Nearly all of it followed the number of wake-ups: 31 µs in the node for a file request, and about 240 µs in two nodes for a storage read.

A trace of every request and cache lookup, taken after the [base image](postgres-base-image.md), showed these counts for a job:

| | Requests | Of which missed the cache |
|---|---|---|
| Reads of catalogs | 232 | 14 |
| Reads of a table's or an index's first four pages, such as B-tree metapages and roots | 123 with the next row | 30 |
| Reads of its other pages | | 44 |
| Reads of free space and visibility maps | 18 | 12 |
| Reads of WAL | 9 | 5 |
| Opens of relation files | 165 | 0.5 |
| All, with the parent's | 855 | 118 |

**The first guess was wrong.** Forks did hit their parent's and siblings' pages. Only 9% of the fetched pages were another version of a known page, and 70% had been evicted.
Nearly empty pages took 8 KiB each, and were evicted as fast as full ones.

## Method

`bench branch-jobs --engine postgres --tenants 10 --data-megabytes 200 --depth 10 --rate 25 --warm-up 10 --duration 20 --lifetime-scale 0.3 --follow-urls --seed 4817`
ran on 8 cores of a busy machine, with PostgreSQL 15 and a release build without LTO. One build had a temporary switch for each change. CPU times of the same build varied
by a quarter between runs, so the table has counts. At most 2.3 s were stolen on the whole machine in a run of 50 s.

| Build | Storage reads of a job | Context switches of the query nodes |
|---|---|---|
| 86d52a43, at 30 jobs/s | 173 | 997 |
| With the base image, and without the four changes below | 115 | 1,020 |
| With all | 42, 41 | 529, 552 |
| All except the compressed cache | 75, 76 | 682, 630 |
| All except the longer stay of small entries | 44 | 565 |
| All except the fetch of small files and of WAL in batches | 46 | 532 |
| All except the preload table | 44, 44 | 1,011, 981 |

## The compressed cache

A query node keeps the LZ4 block that the storage node sent, so a miss compresses nothing. An instance has its own buffers, and decompresses a page about once. SQLite's pages stay uncompressed.

The benchmark limits a query node's cache to a quarter of `--data-megabytes`. PostgreSQL's files are 1.9 times that size, so the cache held 13% of them. Compression multiplies that share
by the ratio of the data, which was not measured separately. The cache's bytes are unchanged, and it can now hold more than a quarter of the pages.

`lz4_flex` copies an overlapping match one byte at a time, and was the top function of the pinned threads. The reference library replaced it for pages:

| µs for one page | `lz4_flex` | liblz4 |
|---|---|---|
| Decoding the catalogs | 5.8 | 1.2 |
| Decoding a page with 72 bytes and zeros | 7.8 | 0.4 |
| Encoding the catalogs | 6.2 | 5.7 |

## The preload table

| Option | Verdict |
|---|---|
| Map the base image into every instance | Only reasoned about. It covers the unchanged catalog pages, and neither opens nor the tenant's own indexes |
| Return a file's first pages with its open | Only reasoned about. It would save about 155 of the 855 requests |
| One file of pages for a tenant's forks | No: a compromised backend could read a sibling's pages |
| A table for each instance, of what the tenant's last instances used | **Chosen** |

The former [page index](postgres-data-path.md) was similar, and its bugs came from invalidation. This table needs no lock and no protocol for that: it has the content as of the start,
and the node sets a permanent mark before any change. So it can be filled at any time, from a snapshot, without the branch's lock.

The first version added pages in the order of their keys. The catalogs then filled the 1 MiB, and the metapages of most tables were left out. Adding those with the highest frequency for
their size first lowered a job's requests from 425 to 366. Deferred closes account for about 35 of the fall from 855.

Two clusters of 4 tenants then ran at the same time on the same 8 cores, at 14 jobs/s each, once:

| CPU of a job, ms | Without the table | With it |
|---|---|---|
| Query nodes | 65.0 | 59.5 |
| PostgreSQL | 90.8 | 86.7 |
| Storage nodes | 15.5 | 14.4 |
| Log nodes, as a control | 44.3 | 43.0 |

**That is half of the expected gain.** The removed requests came in bursts with warm CPU caches, and cost much less than the mean. Filling the table costs about 3 ms, half of it in page faults.
It also takes up to 1 MiB for each instance.

## Scans and thousands of files

Reads and prefetches did not know of each other, so a parallel scan requested each page twice. A `file_copy` made one request for each small file, and another for each free extent that it reused.
A read now waits for a prefetch that has its page, and a region of 64 pages with six recent misses is fetched whole.

The two builds alternated three times on 8 cores, with PostgreSQL 18 and 0.9 to 1.8 s stolen on the whole machine in each run. *Cold* follows a restart of the query node. The table has 140 MB, and the database 5,000 sequences.
The requests are those of the first run. The new build has every change of this entry.

| | 86d52a43, ms | New, ms | Storage requests |
|---|---|---|---|
| Cold scan | 182, 153, 159 | 191, 150, 1,076 | 306 to 169 |
| Cached scan | 94, 130, 90 | 141, 139, 113 | |
| Cold parallel scan | 415, 399, 363 | 388, 282, 347 | 1,220 to 338, and half the pages |
| Cold index-only scan | 159, 204, 146 | 143, 116, 144 | 245 to 72 |
| Cold bitmap scan of 6% | 211, 332, 389 | 249, 288, 191 | 505 to 249 |
| `CREATE DATABASE ... STRATEGY file_copy` | 2,401, 3,241, 2,654 | 1,582, 2,169, 1,417 | 3,467 to 646 |
| The same after a `DROP DATABASE` | 5,278, 4,756, 3,710 | 1,782, 2,373, 1,598 | 9,091 to 977 |
| The same, cold | 3,177, 3,565, 3,004 | 1,813, 2,038, 1,682 | 5,612 to 911 |

**A cached scan is slower,** probably by the decompression. The cause of the cold scan of 1,076 ms was not found. A stalled prefetch would explain it, so a read now waits only until the prefetch is 100 ms old.

## The checkpoint that ends a recovery

Its record of about 100 bytes was one of a job's 7.6 commits, and the first row waited for it. No client has connected by then, and a persist always follows the commit of all
earlier WAL, so it now joins the next commit. Its own gain in time was not measured.

## Checks

A model tester changed, truncated, dropped and rewrote tables and catalogs in two concurrent forks with filled tables, evicted the buffers after each step, and compared the results with
a fork without a table, on versions 15 and 18. It found no defect. It did not inject faults.
