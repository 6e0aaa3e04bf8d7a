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
timed one by one on a quiet machine; journal/measurements/baseline.md has their combined effect.

| Change | Evidence |
|---|---|
| Divide the cores among a local cluster's nodes, instead of 32 workers in each of 11 processes | With the next change, peak memory of a 2 GB run fell from 14.1 to 8.9 GB |
| Keep freed memory for 10 s | Page zeroing was 65% of one storage profile. Page faults in 5 s fell from 8,000 to 31 |
| Limit hedged reads | journal/decisions/page-cache.md |
| Asynchronous disk reads | journal/decisions/disk-reads.md |
| Yield before a write | 38% fewer write calls; journal/decisions/wire-format.md |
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

## The second round: fewer requests, and the same CPU time

Quotas and fair scheduling landed between these changes, so the comparisons include their cost.

The machine was saturated by compilers and lost up to 29% to its host. So each comparison ran its variants **at the same time**, as
separate clusters at 250 to 400 jobs/s (200 tenants, 1 GB, 15 s). Two runs of one binary then differ by about 3%. At these rates
wake-ups weigh more than at saturation. "8 cores" means three otherwise idle VMs at 300 jobs/s, one run on each.

### Why everything is slow

| Observation | Figure |
|---|---|
| A dependent load from a 1 GiB array, with and without huge pages in the guest | 311 and 489 ns |
| A query node's user-mode instructions per job, under callgrind | About 14 million, in about 8 ms |
| Loops, such as LZ4 and SQLite's parser | 3 to 7 instructions per ns |
| Straight-line glue, such as polling a nested future | About 0.2 instructions per ns |
| The load generator's CPU per job, for HTTP, JSON and the model alone | 1.8 to 2.5 ms |

The first estimate priced an HTTP request at 19 µs, from a tight loop. The load generator pays 55 to 75 µs for the client's half of one.
Code and data that were last used a few requests ago come from memory, so the cost follows the length of the path and no function
exceeds 5% of a profile.

### The roofline of one job on this machine

These are estimates from the profile's shares, for a cluster that is busy enough to batch.

| Role | Work that the job requires | Floor | Measured at 1,000 jobs/s before these changes |
|---|---|---|---|
| Query | 33 HTTP requests at the load generator's cost | 2.0 ms | |
| Query | SQLite: 28 statements, and for 30% of jobs three schema parses and 25 compilations | 1.8 ms | |
| Query | 27 lookups, 8 records and about 20 reads of pages that a quarter-size cache cannot hold, at 15 µs | 0.8 ms | 10.7 ms in all |
| Log | 27 lookups at 5 µs; 8 records on 3 replicas at 15 µs; a share of the syncs | 0.8 ms | 4.4 ms |
| Storage | 20 reads at 40 µs, which is `page-reads` from disk; ingest, flush and GC on 3 replicas | 1.3 ms | 5.0 ms |
| All | | 6.7 ms, or 150 jobs per core-second | 20.1 ms |

With the load generator's 2 ms, 32 cores at this floor would run 3,700 jobs/s fully busy. Both targets lie beyond it on this machine.
The factor of three between the floor and the measurement is still to be won.

### What was tried

| Change | Result | Kept |
|---|---|---|
| Global cache eviction instead of equal shares | 49.4 to 33.8 storage reads per job; query CPU -10% (journal/decisions/page-cache.md) | Yes |
| Read a small fork's own pages together | 37.3 to 27.5 reads per job, or 29 when limited to 16 pages. No CPU gain above the noise | Yes: it saves round trips |
| Prefetch only as far as a scan has come | A 15-page scan fetches at most 32 pages instead of 112. Not timed by itself | Yes |
| Leave page 1 out of a commit that changes only its counter | One page version instead of two for a one-row update. Not timed by itself | Yes |
| Skip ancestors through a filter when resolving a cache key | Resolution fell from 3.3% to 1.5% of the query profile | Yes |
| A migration opens its own connection; throwaway schemas leave the pool first | Compiling and parsing fell from 15.6% to 11% of the query profile | Yes |
| SQL requests bypass the HTTP router | The router was 1.5% of the profile. Not visible in totals | Yes |
| Skip the lookup before a write that follows this node's own commit | Median commit from 2.0x to 1.05x of a bare append. No CPU gain above the noise | Yes |
| Whole-program optimization with one code generation unit | 4% and 7% more jobs per core-second in two runs. A build takes about three times as long | No |
| The same, optimized for size | 2% fewer | No |
| Profile-guided optimization of the Rust code | 14% more | No: it needs LLVM's tools and a training run in each build |
| jemalloc instead of mimalloc, which is 12% of the query profile | Query CPU +9% | No |
| An arena for each SQLite connection's small blocks ("Give each SQLite connection an arena for its small blocks") | Query CPU +1% | No |
| No lookaside, and pager memory freed after each transaction | Query CPU -3% to -10% on 8 cores, where repeats differ as much | No |
| An idle worker sleeps 150 or 400 µs before it polls, to batch wake-ups | 0 to 5% more on 8 cores | No |
| One worker thread on each query node, saturated | 13 to 17 ms of query CPU per job, against 9 to 10 with two | No |

Our wrong guess was that the allocator's 12% could be removed. With another allocator or an arena, the same cache misses moved to the code
that first touches each block. The single saturated thread was meant to show what per-core runtimes would gain. It was overloaded, so it
proves little, but it showed no gain from locality.

All kept changes together, with quotas and fair scheduling, cost the same as the code before both: 38.0 against 38.9 jobs per
core-second, side by side.

### Not tried

1. Fewer suspensions. A job suspends a query node's task about 100 times, and each resumption polls the whole stack from the HTTP
   connection down. A request could run on a remembered snapshot and hold only its response until one shared confirmation.
2. A shorter path for the first attempt of each RPC, without the retry and hedging state and its timers.
3. Fewer Raft entries and confirmation rounds under load. The log uses about 4 cores at any rate.
4. Sending a small commit's deltas in the change feed.

[The request path](../decisions/request-path.md) continues from here.
