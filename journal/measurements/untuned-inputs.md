# The branch job on inputs that nobody tuned for

The request path was tuned on one data set, one seed and one 32-core machine. These runs look for what that hides.

## Method

Each run had a VM of 8 cores and 24 GB of free disk to itself, for all nodes and the generator. So the data was 2 GB in 200 tenants instead of 8 GB in 500,
and the rates are a fraction of the targets. Unless stated, a run measured 25 s after 10 s of warm-up, with a retention of 20 s and lifetimes scaled by 0.2.
Each ran once, in a release build. The hosts are shared: one binary at one rate gave a p99 first row of 16 and of 60 ms on different VMs, so only large
differences in latency mean anything. No run reported a wrong answer.

## Variants of the job

Cells are jobs per core-second; p99 first row, p99 commit in ms. All three columns ran on one VM.

| Input | Jobs/s | 1f8eafa | 820d4d8 | fcad030 |
|---|---|---|---|---|
| `--seed 77` | 250 | | 50.7; 30, 20 | 49.0; 41, 22 |
| `--tables 300` | 120 | 24.0; 38, 21 | 26.7; 36, 13 | 30.0; 30, 9 |
| `--blob-bytes 12000` | 60 | 8.2; 73, 55; 5.8% failed | 10.0; 174, 45; 0.6% failed | 11.8; 55, 37; 1 of 1,493 failed |
| One parent | 150 | 35.6; 23, 54 | 36.4; 18, 17 | 36.4; 28, 15 |
| Caches of 8 MB (query) and 4 MB (storage) | 100 | 19.9; 61, 42 | 22.3; 45, 23 | 21.4; 32, 20 |
| All on 4 cores, with the generator | 120 | | | 38.7; 40, 34 |
| The same | 500 | | | 65.5; 551, 648; 221 jobs/s completed |

Every variant that was compared is at least as cheap as at 1f8eafa, but none kept the 20 ms limit on the first row. **Little of the gain at high rates shows here,** because little is
batched: at 250 jobs/s the log costs 5.8 ms a job. **500 jobs/s on 4 cores is missed by more than half.** It allows 8 ms a job for everything, and a saturated run took 17.

| Outlier | Cause | State |
|---|---|---|
| One parent at 250 jobs/s: commits time out, at 820d4d8 and later | A branch has one writer at a time, and a commit holds the lock for about 6 ms under load. That allows about 170 commits a second | Not fixed. It needs several autocommit writes in one record, or commits that build on unacknowledged ones |
| Blobs at 60 jobs/s: the p99 of a migration was 0.1, 1.8 and 5.1 s in three runs of different builds | A backfill rewrites 2.4 MB. I suspected the admission of scans, but four times the memory gave 0.5 s against 0.1 | Not explained |
| A peak profile ends with a p99 of 1.6 s for the last reads | The benchmark ends 155,000 lifetimes at once | No limit applies to it |

## The peak profile

8 cores cannot run 500 jobs/s, so the run used `--rate 250 --lifetime-scale 60 --duration 960`, which reaches the same number of branches. It ran at 820d4d8 only.

| Figure | Measured |
|---|---|
| Live branches at the end | 155,286 |
| Failed jobs | 0 of 240,669 |
| p99 first row by minute | 18 to 37 ms: **above the limit in most minutes**. About 20 ms below 90,000 branches, and 20 to 37 above |
| p99 commit by minute | 12 to 24 ms |
| Peak memory: log, query, storage nodes | 1.5, 2.1, 2.0 GB, within their budgets. A run of 25 s has 1.6, 1.9 and 1.5 |
| Disk use | 5.3 GB after the first minute and 17.0 after the last, rising with the live branches |
| Storage CPU per job | 5.5 ms, against 4.2 in a short run |

The run predates the smaller deltas, which cut most of those bytes. The step to 500 jobs/s itself was not run.

## `pagefork up` and a stock client

With its defaults, through `--url` at 200 jobs/s, fcad030 kept the limits: 16 ms to the first row, 11 ms to commit, and no failure. On another VM 1f8eafa had 313 and 621 ms,
and 1.7% of its jobs failed.

`tests/clients/branch-jobs.js` runs the job through `@libsql/client`. All answers were right.

| Jobs/s | Build | HTTP: first row p50, p99 | WebSocket |
|---|---|---|---|
| 15 | fcad030 | 7.5, 55 ms | 9.5, 14 ms |
| 30 | 1f8eafa | 16, 494 ms | 10, 26 ms |
| 30 | Between the two | 703, 1,131 ms | 16, 36 ms |

Over HTTP the driver's one thread is probably saturated at 30 jobs/s, because its commits still took 38 ms at the median. I did not profile it.

## The other benchmarks

Each pair ran on one VM, one after the other.

| Benchmark | 1f8eafa | Later |
|---|---|---|
| `churn`: peak over compacted size (target 1.5) | 1.67 | 1.65 at 21d9d17. On another VM, 1.59 against 1.70 at 820d4d8, with the same curve by day |
| `depth`: cold p99 at depth 30, root's and edited pages | 1.4, 1.1 ms | 1.3, 1.2 ms at 21d9d17. Its warm p99 was 1.4 and 1.2 times that at depth 0, which misses the target of 1.2 |
| `failover --rate 100`, 1 GB: commit gap after killing, pausing the leader | 827, 616 ms | 699, 624 ms at fcad030. No errors, and page reads within 10 ms in both |
| `sql`, 1 GB: cold scan in MB/s | 278, 242 | **207** at 21d9d17 and **170** at fcad030. At 820d4d8, three pairs tied |
| `sql`: median commit in ms | 2.1, 2.1 | **2.6** and **2.4**. The load rate and single reads tied |
| `noisy-neighbor`, a quarter of the size: quiet p99 page read without noise, in `bulk-load` and in `all` | 10, 21, 23 ms; 9, 10, 16 | 23, 12, 34 ms; 5, 11, 10 at fcad030. The host's noise exceeds the difference. No quiet request failed |
| Its phase `overload`: the log's peak memory over its budget | 0.94, 0.84 | **1.16** at 820d4d8, **1.05** at 21d9d17, 0.98 at fcad030 |

The cold scan and the single commit are **worse** than at 1f8eafa, in both pairs. Neither was investigated.

## Smaller records

A job's records were 22 kB, nearly all of them pages of a backfill, whose rows had moved. I encoded such a page with LZ4 and its previous version as the dictionary, inside
a delta. In six alternating pairs of runs at 250 jobs/s, the log's disk writes fell from 76 to 100 kB a job to 25 to 45, storage's from 45 to 64 kB to 9 to 15, and CPU did
not change. [Moves in a delta](../decisions/delta-chains.md#moved-bytes) were built at the same time and landed first. With either, a leader sent about 37 kB a job instead of 110, so mine was dropped,
and is not in the history.

## Review of the benchmark

Its changes since 1f8eafa leave the job, the checks and the limits as they were. Three things to know when reading a result:

- The local cluster has one log partition and other thread counts than at 1f8eafa. `pagefork up` has the same, so users get that gain.
- `--follow-urls` now also sends forks and parent requests to a tenant's `query_urls`. That helps a large cluster, and is what the manual tells clients to do.
- The search never returns to a rate that has failed. Its first trial has cold caches, so in a large cluster the result can be too low.

The TCP congestion control of these machines is BBR. CUBIC made no difference on loopback, in two pairs of runs.
