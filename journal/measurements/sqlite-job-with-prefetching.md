# The SQLite branch job with prefetching, on the standard data

2e961395 keeps the limits at 1,500 jobs/s and saturates near 2,100. **Both floors are missed.** Its median CPU time a job is 0% to 5% below that of d13ccc8c, and the ranges overlap.
**In overload its p99 latencies are about a quarter higher.** Its first run had 101 s of stolen time and was the worst of all six.
The comparison includes every change between the two commits, so it attributes nothing to [prefetching](../decisions/cache-misses.md#what-was-kept) alone.

| Medians of three runs | d13ccc8c | 2e961395 | Target |
|---|---|---|---|
| Runs within the 20 ms limits at 1,500; 2,000; 2,500 jobs/s | 3; 0; 0 | 2; 0; 0 | 2,500: **missed** |
| The same at 1,500, directly after the load | 0 | 2 | |
| Completed of 2,500 jobs/s | 2,001 | 2,133 | 2,500: **missed** |
| Jobs per core-second at 1,500; 2,000; 2,500 | 77; 90; 93 | 80; 90; 98 | 135: **missed** |
| p99 first row; commit at 2,500, ms | 36; 28 | **45; 36** | 20: **missed** |
| Hot branch with 128 clients over HTTP; WebSocket, commits/s | 16,552; 15,579 | 16,438; 16,564 | 10,000: met |

## Method

```sh
cargo build --release --locked --bin pagefork
pagefork bench branch-jobs --follow-urls --seed 51407 --trial-rates 1500,1500,2000 --trial-duration 10 \
  --rate 2500 --warm-up 3 --duration 10 --lifetime-scale 0.1
pagefork bench hot-branch --query-nodes 1 --warm-up 1 --transports http,websocket --duration 2 --clients 1,128
```

The commits alternated three times on an otherwise idle VM with 32 AMD EPYC vCPUs, without a warm-up run. Each used its own load generator. The data is the standard 500 tenants and 8 GB.
The windows and the lifetimes are shorter than the standard ones, all runs had the same seed, and no GC ran in the last window. Cells list the runs in their order.

`/proc/stat` and each process's CPU time were sampled every 0.1 s. At 2,500, the resulting jobs per core-second are within 0.1 of the benchmark's own figure.

| | d13ccc8c | 2e961395 |
|---|---|---|
| Stolen time during `branch-jobs`, s | 12.6, 32.5, 8.9 | **100.7**, 3.0, 3.8 |
| Stolen time during `hot-branch`, s | 0.0 | 0.0 |
| Loading 8,024 MB, s | 52.8, 64.0, 56.5 | 50.8, 61.0, 60.9 |
| Peak memory of all nodes, GiB | 13.2, 13.4, 13.3 | 13.3, 13.3, 13.3 |

The last two runs of 2e961395 had less stolen time than any run of d13ccc8c, which favors its medians.

## All runs

No run had a wrong answer, and no job failed except the refused ones. *Cold* is the window that starts 3 s after the load.

| Offered jobs/s | Commit | Completed jobs/s | Refused | p99 first row, ms | p99 commit, ms | p99 page read, at most, ms | Jobs per core-second | Stolen cores |
|---|---|---|---|---|---|---|---|---|
| 1,500, cold | d13ccc8c | 1,462, 1,450, 1,463 | 0 | 20.8, 23.0, 30.9 | 19.4, 20.3, 14.3 | 7.5, 7.5, 5 | 74.8, 76.3, 76.0 | 0.46, 1.82, 0.25 |
| 1,500, cold | 2e961395 | 1,457, 1,469, 1,458 | 0 | 45.4, 11.3, 12.7 | 39.1, 10.9, 11.9 | 15, 3, 5 | 74.7, 77.8, 77.0 | 2.66, 0.05, 0.17 |
| 1,500 | d13ccc8c | 1,469, 1,468, 1,472 | 0 | 17.5, 17.1, 12.6 | 15.0, 14.9, 12.3 | 5, 5, 5 | 76.2, 77.2, 78.6 | 0.25, 0.36, 0.06 |
| 1,500 | 2e961395 | 1,424, 1,472, 1,470 | 0 | 27.2, 11.5, 12.0 | 23.9, 11.1, 11.5 | 7.5, 5, 5 | 76.6, 80.1, 80.5 | 1.83, 0.04, 0.03 |
| 2,000 | d13ccc8c | 1,943, 1,897, 1,941 | 0 | 29.0, 31.2, 26.8 | 22.8, 26.0, 22.3 | 7.5, 7.5, 7.5 | 90.3, 88.7, 90.0 | 0.01, 0.18, 0.13 |
| 2,000 | 2e961395 | 1,757, 1,929, 1,952 | 1,697, 0, 0 | 53.1, 28.7, 21.5 | 44.1, 24.0, 18.7 | 15, 7.5, 5 | 86.7, 90.4, 92.8 | 1.91, 0.05, 0.03 |
| 2,500 | d13ccc8c | 2,088, 2,001, 1,991 | 3,939, 4,831, 4,897 | 45.1, 35.5, 32.4 | 35.4, 28.2, 27.2 | 15, 10, 10 | 95.4, 92.8, 91.6 | 0.06, 0.15, 0.18 |
| 2,500 | 2e961395 | 1,829, 2,133, 2,264 | 6,519, 3,456, 2,017 | 42.3, 44.8, 47.4 | 34.9, 36.1, 39.2 | 10, 10, 10 | 90.6, 97.6, 103.1 | 1.45, 0.06, 0.03 |

At 2,500, the three runs that refused the fewest jobs had the highest p99, on either commit. So the higher p99 may come from admitting more jobs. That was not isolated.

## Where the time goes

The limit is [3.8 to 5.2 ms of CPU a job](full-size-427a936c.md#beside-the-limit). At 2,000 jobs/s 2e961395 takes 11.1 ms, which is 2.1 to 2.9 times the limit.
These are medians. The controllers take 0.03 ms or less, and the load generator, which is not counted, 1.5 to 1.8 ms. The kernel's counters account for only about 31 of the 32 cores.

| Offered jobs/s | Commit | Query, ms a job | Log, ms | Storage, ms | User cores | Kernel cores | I/O wait | Idle cores |
|---|---|---|---|---|---|---|---|---|
| 1,500 | d13ccc8c | 9.46 | 1.43 | 2.05 | 14.7 | 5.9 | 0.1 | 9.8 |
| 1,500 | 2e961395 | 8.91 | 1.44 | 2.09 | 13.8 | 5.8 | 0.1 | 10.5 |
| 2,000 | d13ccc8c | 8.40 | 1.09 | 1.62 | 18.4 | 5.8 | 0.1 | 6.9 |
| 2,000 | 2e961395 | 8.25 | 1.11 | 1.63 | 17.7 | 5.9 | 0.1 | 7.3 |
| 2,500 | d13ccc8c | 8.30 | 1.03 | 1.42 | 19.0 | 5.3 | 0.1 | 6.6 |
| 2,500 | 2e961395 | 7.85 | 0.97 | 1.39 | 19.4 | 5.5 | 0.1 | 6.2 |

Each cell below has the mean ms and the main [stages](../../docs/operations/monitoring.md#where-a-requests-time-goes) of the commit's run with the least stolen time. *Typical* is the median's latency class, and *slowest* is the slowest 1%.

| Offered jobs/s | Commit | Typical read | Typical write | Slowest reads | Slowest writes |
|---|---|---|---|---|---|
| 1,500 | d13ccc8c | 1.5: `lookup` 0.9, `thread` 0.4, `page_read` 0.2 | 6.7: `append` 4.5, `thread` 1.3 | 8.3: `thread` 4.4, `page_read` 2.0, `lookup` 1.6 | 17.0: `thread` 6.4, `append` 5.2, `page_read` 2.8 |
| 1,500 | 2e961395 | 1.5: `lookup` 0.8, `thread` 0.4, `page_read` 0.2 | 3.9: `append` 3.0, `thread` 0.4 | 6.5: `thread` 3.3, `page_read` 1.7, `lookup` 1.2 | 13.2: `append` 5.3, `thread` 3.4, `page_read` 2.3 |
| 2,000 | d13ccc8c | 3.5: `lookup` 2.5, `thread` 0.6, `page_read` 0.3 | 7.6: `append` 6.0, `thread` 0.9 | 15.3: `lookup` 5.7, `thread` 5.7, `page_read` 3.6 | 25.7: `append` 9.7, `thread` 6.3, `page_read` 4.4 |
| 2,000 | 2e961395 | 3.3: `lookup` 2.1, `thread` 0.8, `page_read` 0.3 | 7.5: `append` 5.9, `thread` 0.9 | 13.9: `lookup` 5.9, `thread` 4.2, `page_read` 3.5 | 25.0: `append` 12.6, `thread` 4.2, `page_read` 3.6 |
| 2,500 | d13ccc8c | 7.1: `lookup` 5.2, `thread` 1.1, `page_read` 0.7 | 13.8: `append` 9.7, `thread` 1.9 | 19.6: `lookup` 7.8, `thread` 6.5, `page_read` 5.0 | 26.4: `append` 11.9, `thread` 5.1, `lookup` 4.7 |
| 2,500 | 2e961395 | 7.5: `lookup` 5.7, `thread` 1.1, `page_read` 0.6 | 14.5: `append` 11.5, `thread` 1.5 | 24.1: `lookup` 11.0, `thread` 7.0, `page_read` 5.9 | 34.2: `append` 15.6, `page_read` 6.3, `lookup` 5.8 |

At 2,500, a typical write's `append` took 11.5 to 11.9 ms in the three runs of 2e961395, and 9.7 to 10.4 in those of d13ccc8c. Its `thread` took 1.4 to 1.5 ms instead of 1.8 to 1.9.

## The hot branch

| Clients | Commit | HTTP, commits/s | p50, ms | p99, ms | WebSocket, commits/s | p50, ms | p99, ms |
|---|---|---|---|---|---|---|---|
| 1 | d13ccc8c | 738, 734, 810 | 1.33, 1.32, 1.20 | 2.0, 2.1, 1.9 | 773, 793, 706 | 1.27, 1.22, 1.39 | 1.9, 1.9, 2.0 |
| 1 | 2e961395 | 572, 703, 769 | 1.73, 1.37, 1.28 | 2.8, 2.2, 1.8 | 643, 776, 780 | 1.50, 1.26, 1.24 | 2.5, 1.9, 2.0 |
| 128 | d13ccc8c | 16,552, 16,354, 17,092 | 7.6, 7.5, 7.4 | 12.5, 12.7, 11.9 | 15,579, 16,590, 14,325 | 8.0, 7.7, 8.9 | 13.0, 12.0, 14.0 |
| 128 | 2e961395 | 14,981, 16,438, 19,754 | 8.4, 7.7, 6.3 | 14.4, 12.6, 11.2 | 14,012, 16,564, 17,885 | 9.1, 7.6, 7.1 | 14.0, 12.5, 11.3 |

**One client over HTTP was slower in each of the three pairs, and by 5% at the median.** The ranges overlap, as they do in the other three cases.

On a saturated machine, two WebSocket clients once committed only 112 times a second, against 290 to 380 for one, with either build. On an idle one, one run of 69a2b1ef without LTO had 691 for one client and 1,132 for two. The cause is not known.

## What stands in the way

The [causes](../decisions/cache-misses.md#what-stands-in-the-way) are unchanged. 135 jobs per core-second allow 7.4 ms a job in all, and the query nodes alone took 7.5 or more in every window. The nodes still refuse jobs with six idle cores.
