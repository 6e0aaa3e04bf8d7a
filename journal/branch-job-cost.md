# Where the branch job's CPU goes

## Problem

The estimate was 3 ms of CPU per job. The baseline took 32 ms at 500 jobs/s, missed the 20 ms limit on the first row, and used 22 GB of
memory against 16 GiB. This entry covers what it took to keep the limits at 500 jobs/s, and what the profile says about the rest.

## What a job does

| Per job | Count |
|---|---|
| HTTP requests | 33 |
| Linearizable lookups | about 30 |
| Log records | 8 |
| Storage reads | 32 to 35, of which about 12 (estimated) belong to the last read, through another query node |

## What we changed

These were measured on a machine that was compiling at the same time, so only counts and large effects can be trusted. They were not
timed one by one on a quiet machine; journal/baseline.md has their combined effect.

| Change | Evidence |
|---|---|
| Divide the cores among a local cluster's nodes, instead of 32 workers in each of 11 processes | With the next change, peak memory of a 2 GB run fell from 14.1 to 8.9 GB |
| Keep freed memory for 10 s | Page zeroing was 65% of one storage profile. Page faults in 5 s fell from 8,000 to 31 |
| Limit hedged reads | journal/page-cache.md |
| Asynchronous disk reads | journal/disk-reads.md |
| Yield before a write | 38% fewer write calls; journal/wire-format.md |
| Deliver to storage at most once per millisecond | Not measured by itself |
| A hash map for each timeline's changed pages | The B-tree search was 5% of the query profile. Not measured afterwards |

Polling for I/O every 3 tasks instead of every 61 did not help. At 1,000 jobs/s, p99 to the first row was 34 and 44 ms, against 22 and
35 ms in the runs just before each.

## What is left

The profiles are flat, and everything is several times slower than in a tight loop. One loopback write costs about 20 µs here.

| Role | Largest items |
|---|---|
| Query, about half of the total | System calls 23%; running statements 22%, of which page lookups 7%; preparing statements and parsing schemas 13%; the allocator about 10%, mostly on cold free lists |
| Log | System calls 47%. Applying records is 6% |
| Storage | Wake-ups around each read |

The log's cost hardly grows with the rate, because batches grow instead: about 3 to 4 cores at both 300 and 1,000 jobs/s. So jobs per
core-second nearly doubles between those rates.

Untried, in the order we would try them:

1. One runtime per core on query nodes, with a tenant's requests and connections kept on one core. It should remove the cross-core frees
   and most cache misses.
2. Send a small commit's page deltas in the change feed, so that another query node needs no storage read for them.
3. Confirm leadership from the query node, with the leader and one follower asked in parallel. That is one round trip instead of two.
4. Skip the lookup before an autocommit write, and rely on the head check at commit.
