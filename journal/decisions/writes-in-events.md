# Page writes in a tenant's events

## Problem

On 100 small machines, a storage read costs about 0.4 ms on the query machine and as much on the storage machine, most of it for packets. A SQLite branch job made 20 of them at 2,000 jobs/s.
Temporary counters classified them by the last change of the first missing page:

| The page was last written by | Reads a job |
|---|---|
| The load: a cold or evicted page. 7.0 were of the databases over 240 MB | 9.3 |
| **A commit to a parent, through another query node** | **5.9** |
| The fork itself, for the last read through another node | 3.7 |
| A level of the parent's chain, before the node knew the tenant | 0.8 |

A parent's commit changes a few bytes of a row, and rows have Zipf skew, so most of those pages were cached in an older version. Such a read also often waits for the record's delivery.

## Options

| Option | Verdict |
|---|---|
| Read all of a parent's changed pages with the first | Reasoned. The busiest tenant's are in many segments, so that saves few requests |
| Send every commit's writes with its event | Reasoned. Forks make five of six commits, and each of a tenant's nodes would receive all of them for one read |
| Apply the writes when they arrive | Reasoned. Each node would copy 400 pages a second for the busiest tenant, and most versions are never read there |
| Keep the writes in the change index | Reasoned. They would fill it five times as fast, and its eviction loses the cached pages' positions |
| **Send the writes of commits of up to 1 KiB to timelines with children, cache them, and apply them at a miss** | Chosen |

The writes have 1/32 of the page cache. A response has at most 64 KiB of them. A derived page must have its writer's checksum, so a gap costs a storage read.
The writes that come [with a lock](contended-writes.md) now take the same path, and their own code was deleted.

## Result

Both builds ran `bench branch-jobs --follow-urls --query-nodes 6 --tenants 20 --data-megabytes 200 --query-cache-megabytes 50 --rate 80 --warm-up 25 --duration 15 --lifetime-scale 0.2` at the same time, twice.
A job made 15.6 and 16.6 storage reads before, and 13.6 and 14.5 after. The machine was overloaded, and the old build refused or failed more of the 1,200 jobs (323 and 36 against 70 and 0), which understates the gain.

A model tester sent 9,126 writes, 44 forks, 948 resets and 6,432 full reads through three query nodes, and killed each log node. No answer was wrong.
After a purge, such writes stay in the memory of the log's leader and of query nodes until newer ones displace them, as cached pages do.
