# What a page read costs a storage node

## Problem

The branch job cost the three storage nodes 3.4 to 5 ms of CPU, against a target of 1.5 ms. **The target is missed: the changes
below gain at most 5% there.** The number of worker threads matters far more than any of them.

All figures come from binaries that ran side by side on a machine with a load average of 40 to 100, with 100 tenants and 200 to
600 MB. Each is one run. Differences under 3% are noise, and the p99 of the branch job followed the machine's load, so it shows nothing.

## Where the time goes

A trace of every block access, 55 to 80 s into a run, gave these counts per request:

| Pages | Layers | Root lookups | Index lookups | Cached runs | Runs from the disk | Disk reads |
|---|---|---|---|---|---|---|
| 1.74 | 3.3 | 5.7 | 3.6 | 0.65 | 1.14, of which 0.42 for the first time | 0.88 |

Under 1% of the root and index lookups miss, so a miss already costs one disk read. With one worker thread, the search takes 29%
of the profile, `io_submit` 13%, socket writes 11%, ingest 5%, and flush, compaction and collection about 6%.

At 250 jobs/s, a job costs **4.42 ms with four workers per node, and 3.04 ms with one**. Tokio wakes a second worker when a task
wakes two others, when a searching worker finds work, and when a task wakes itself, as a connection does for each cached response.

## Kept

| Change | Gain by itself |
|---|---|
| An index search probes 12 entries at a time, so that its cache misses overlap | `find_visible` from 5.0% of the profile to 3.8% (with the resumption below) |
| The retained set is searched likewise, and checked once per read | From 1.9% to 1.0% |
| Buffers of small disk reads are reused | Allocating and zeroing them, from 1.1% to 0.2% |
| A read submits the waiting disk reads itself, after one yield | Wake-ups from a request's spawn, from 1.0% to 0.3% with two workers. The total of wake-ups did not fall measurably |
| The index of a replaced layer leaves the cache | Disk reads per page from 0.543 to 0.523 after 120 s |
| The disk queue is cut to 8 only while no read is fast | Not timed by itself. Before, any two slow reads cut it for 20 s. A saturated disk delays every read, and a stall of the process only some |

Together, `page-reads --data-megabytes 400 --concurrency 64` went from 39,900 to 43,200 cached pages per core-second, and from 11,700
to 12,600 from the disk, with a p99 of 7.9 ms instead of 22.7 ms. A reduced `depth` has the same disk reads per cold page.
The branch job went from 8.28 to 8.16 ms with four workers on an overloaded machine. Builds that also had the first two changes below
gained 4% to 8% in four runs, in which the other roles differed by up to 4%.

## Not kept

| Change | Result |
|---|---|
| Runs take the cache space that is reserved for indexes to grow | Disk reads per page from 0.523 to 0.473. Without isolation, the simulated bulk load then reaches 35 layers, and its test requires that control to exceed 40. A variant that kept the index cache's size failed two other isolation tests |
| A read resumes at the run that it lacked, without searching the root and index again | A share of the first row above. On four of eight seeds, a scan then evicted two index blocks of quiet tenants. Counting a small read's first use as a hit made that 16 |
| A merge or relocation keeps its cached runs cached | Disk reads per page from 0.466 to 0.468 in one run, and from 0.489 to 0.477 in another |
| A bitmap of the pages in an in-memory layer | Reads saved 0.5% of the profile, and ingest lost 0.3% |
| Another size of the cache's history of evicted keys | 0.489 disk reads per page at the default of half the entries, 0.531 at a tenth, and 0.490 at all |

Replaying the trace's runs gave a miss ratio of 0.62 for LRU, as the real cache had (0.63), 0.57 with admission by frequency, and 0.25
for an unbounded cache. Keeping each root with its layer was not built: root lookups are 2.5% of the profile.

## Flush, compaction and collection

In a run of 120 s at about 135 jobs/s, the nodes wrote 0.8 bytes per ingested byte, because a flush drops the pages of deleted
branches. The number of layers was level after 60 s, and at most 13 jobs were pending. Disk use still grew by about 10% in the second minute.
