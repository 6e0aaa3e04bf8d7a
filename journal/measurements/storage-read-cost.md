# What a page read costs a storage node

## Problem

On the standard data, the branch job cost the three storage nodes 2.9 to 5 ms of CPU against a target of 1.5 ms, and made 20 to 28
disk reads. [The first attempt](#the-first-attempt) tuned the code and gained 5%. The second changed what is cached, read and written.
**It reached about 1.85 ms and 10 disk reads, so the target is still missed.** No run reached 2,000 jobs/s.

## Why the caches absorbed so little

We recorded every page access of both query nodes for 90 s on the standard data, and classified each miss by its page's content.
Per job, 60 to 80 s into the run:

| Cause | Requests | Pages |
|---|---|---|
| The node's first read of that content | 8.5 | 10.6 |
| Eviction | 8.4 | 9.8 |
| The fork's own pages, written through the other node | 1.1 | 11.9 |
| A parent's page, written through the other node | 0.5 | 0.6 |
| The same content under a new key | 0.4 | 3.1 |

Of those 36 pages, 5 were read ahead and never used. We had suspected the keys and the eviction policy, and both guesses were wrong.
A replay of the trace gave 12.3 to 13.2 reads of unchanged pages for seven settings of the policy, and 6.7 for an unbounded cache
(all per offered job, of which 81% ran). A synthetic run of 240,000 jobs ended at 10.3 to 10.8 for every policy, admission by frequency included, and
at 10.7 without any fork's pages in the cache. These misses are the tail of the Zipf distribution, so **the storage reads stay at about 20 a job**.

The storage nodes see that nearly uniform tail, so their hit ratio follows their usable capacity. Replaying the query nodes' misses:

| Runs cached by the three nodes together | 1.2 GB | 1.8 GB | 2.4 GB | 2.9 GB |
|---|---|---|---|---|
| Disk reads of unchanged pages per job, S3-FIFO | 13.8 | 9.5 | 6.3 | 5.5, all first reads |
| The same with one CLOCK queue | 13.0 | 9.6 | 7.1 | 5.5 |

The nodes have 3 GB, and used it like less than 1.2 GB:

- A quarter or more was reserved for indexes, and an allocation and a cache entry for each run took a sixth of the rest.
- A read of several pages went to the replica of its first page, so a fork's base pages and every index block were cached three times.
- Each lost hedge diverted all of a node's reads for 250 ms.
- A key named a file offset, so every merge and relocation emptied its part of the cache.

## Runs on the standard data

Each row is one run of about 100 s with one worker per storage node, and includes the rows above it. Builds shared the machine, and
1,130 to 1,270 jobs/s completed. CPU varies by 20% with that load, as the query nodes' column shows. Disk reads are those of the whole device.

| Change | Storage ms per job | Query ms | Disk reads | kB read | kB written |
|---|---|---|---|---|---|
| Before, with tracing on the query nodes | 2.9 | 8.4 | 26 | 350 | 130 |
| One replica per segment, the run cache, and the search from the last change | 2.3 | 7.6 | 17 | 250 | 115 |
| Reads on the connection's task. A lagging replica diverted its node's reads | 2.6 | 7.7 | 20 | 280 | 130 |
| Moves in deltas, deltas as answers, cheaper merges, and later demotion | 1.85 | 8.1 | 11 | 125 | 35 |

Between the last two rows, a replica's ingest fell from 18 to 6 kB per job, and its disk use after 100 s from 6.9 to 5.0 GB, on 4.8 GB of
loaded data. A sweep took 10 s again instead of 30.

## Each change

There was no time to run each change alone. These are the counts and profile shares that only it affects.

| Change | Gain by itself |
|---|---|
| [Deltas encode moved bytes](../decisions/delta-chains.md#moved-bytes) | A third of the bytes in the log and in the layers |
| Runs lie back to back in 128 KiB buffers, take all space that indexes leave, and are keyed by version and checksum | About 900 MB of a node's 1,000 hold blocks, instead of at most 620. By the replay, 3 to 4 disk reads a job |
| All small reads of a segment prefer one replica. The others keep its index encoded, in a third of the space | Decoded indexes take 56 MB a node. Decoding costs merges about 2% of the profile |
| A search starts at the page's last possible change, which the request already carried as `wait_lsn` | The search from 29% of the profile to 21%, of a smaller total |
| A fork's page is answered with a delta against the cached fork point, or skips to the last change before it | Not separated |
| A flush caches the new versions of a segment that the replica serves | Caching only runs under 512 bytes left a fifth of the misses to forks' own versions. With all of them, a disturbed run had 9.5 foreground disk reads a job instead of about 10 |
| Merges reuse chain lengths and remember which pages of the oldest layer are images. Slowly growing segments are scanned at every fourth sweep | With the smaller deltas, background work fell from 35% of the profile to 23% |
| Small reads stay on their connection's task, which polls again instead of waking itself | Side by side with four workers: 3.39 to 3.30 ms, and 21.2 to 18.4 context switches a job |
| One queue of hedge deadlines, and a delay at the 97th percentile | Not timed. At round trips of 8 and 40 ms, a test's hedges stay within the credits |
| The page cache remembers four times as many evicted keys | 3.5% fewer reads of unchanged pages in the replay |

Our first rule demoted a node while any read that it had lost was unanswered. A node that was repairing a few segments then served half
as many pages as its peers, whose misses made them late in turn. Now a loser has 10 ms more to answer, only that segment is diverted, and
three diverted segments divert the node.

A delta as an answer needs the fork point to be retained. Otherwise collection may drop a discard that lies between the two versions.

`page-reads` gained 3% cached and 6% from the disk. `depth` and a short `churn` were unchanged, all side by side.
With a storage node killed or paused at 300 jobs/s, the worst second had a p99 page read of 7.5 ms, against 15 and 20 ms before.

## Not done

- **Four workers still cost 34% more than one** (2.96 against 2.21 ms at 500 jobs/s), down from 45%. Events that one worker would batch wake a second.
  One task for all connections would remove that, but limit a node to one core of small reads.
- Reads are not merged into one message. Their frames already share a write, and their disk reads an `io_submit`.
- A cold cache fills only by misses, which takes about 50,000 jobs. Loading a busy segment sequentially was not built.
- The profile is flat again: search 23%, background work 23%, disk reads 14%, socket writes 8% and ingest 8%. Most of it is CPU cache misses.

## The first attempt

All figures come from binaries that ran side by side on a machine with a load average of 40 to 100, with 100 tenants and 200 to
600 MB. Each is one run. Differences under 3% are noise, and the p99 of the branch job followed the machine's load, so it shows nothing.

### Where the time goes

A trace of every block access, 55 to 80 s into a run, gave these counts per request:

| Pages | Layers | Root lookups | Index lookups | Cached runs | Runs from the disk | Disk reads |
|---|---|---|---|---|---|---|
| 1.74 | 3.3 | 5.7 | 3.6 | 0.65 | 1.14, of which 0.42 for the first time | 0.88 |

Under 1% of the root and index lookups miss, so a miss already costs one disk read. With one worker thread, the search takes 29%
of the profile, `io_submit` 13%, socket writes 11%, ingest 5%, and flush, compaction and collection about 6%.

At 250 jobs/s, a job costs **4.42 ms with four workers per node, and 3.04 ms with one**. Tokio wakes a second worker when a task
wakes two others, when a searching worker finds work, and when a task wakes itself, as a connection does for each cached response.

### Kept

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

### Not kept

| Change | Result |
|---|---|
| Runs take the cache space that is reserved for indexes to grow | Disk reads per page from 0.523 to 0.473. Without isolation, the simulated bulk load then reaches 35 layers, and its test requires that control to exceed 40. A variant that kept the index cache's size failed two other isolation tests |
| A read resumes at the run that it lacked, without searching the root and index again | A share of the first row above. On four of eight seeds, a scan then evicted two index blocks of quiet tenants. Counting a small read's first use as a hit made that 16 |
| A merge or relocation keeps its cached runs cached | Disk reads per page from 0.466 to 0.468 in one run, and from 0.489 to 0.477 in another |
| A bitmap of the pages in an in-memory layer | Reads saved 0.5% of the profile, and ingest lost 0.3% |
| Another size of the cache's history of evicted keys | 0.489 disk reads per page at the default of half the entries, 0.531 at a tenth, and 0.490 at all |

Replaying the trace's runs gave a miss ratio of 0.62 for LRU, as the real cache had (0.63), 0.57 with admission by frequency, and 0.25
for an unbounded cache. Keeping each root with its layer was not built: root lookups are 2.5% of the profile.

### Flush, compaction and collection

In a run of 120 s at about 135 jobs/s, the nodes wrote 0.8 bytes per ingested byte, because a flush drops the pages of deleted
branches. The number of layers was level after 60 s, and at most 13 jobs were pending. Disk use still grew by about 10% in the second minute.
