# The SQLite branch job with sender pacing

At 1,500 jobs/s, c4a11f7e halves the typical read and write of 86d52a43. At every rate it uses more CPU a job, and it saturates 4% lower, near 2,100 jobs/s.
A bulk load is 1.4 times as fast and writes a quarter of the bytes. The comparison includes every change between the two commits, so it attributes nothing to a single one.

| Medians of three runs | 86d52a43 | c4a11f7e | Target |
|---|---|---|---|
| Runs within the 20 ms limits at 1,500; 2,000; 2,500 jobs/s | 3; 1; 0 | 3; 2; 0 | 2,500: **missed** |
| Jobs per core-second at 2,000 jobs/s | 99 | 93 | 135: **missed** |
| Load, MB/s | 134 | 187 | 250: **missed** |
| Load, disk bytes for each committed byte | 12.2 | 3.25 | At most 5: met |

## Method

```sh
cargo build --release --locked --bin pagefork
pagefork bench branch-jobs --follow-urls --seed 73019 --tenants 200 --data-megabytes 2000 \
  --trial-rates 1500,2000,2500 --trial-duration 9 --rate 3000 --warm-up 3 --duration 9 --lifetime-scale 0.1
pagefork bench hot-branch --query-nodes 1 --transports http,websocket --clients 1,128 --duration 2
```

Each run then started `pagefork up` with its defaults, and sent one tenant ten transactions in sequence. Each inserted 25,000 rows of `randomblob(3990)`, 1,029 MB in all.
Disk bytes are `write_bytes` minus `cancelled_write_bytes` of `/proc/PID/io`, read 20 s after the last commit. A later compaction is not counted.

The commits alternated three times on an otherwise idle VM with 32 AMD EPYC vCPUs, without a warm-up run. `/proc/stat` and each process's CPU clock were sampled every 0.1 s.
The stolen time of the whole runs was 0.9, 12.8 and 1.0 s for 86d52a43, and 4.9, 1.2 and 4.1 s for c4a11f7e, all of it during the branch job.
The windows are short, the data set and the lifetimes are smaller than the standard ones, and all runs had the same seed. Cells list the runs in their order.

## All runs

No run had a wrong answer, and no job failed except the refused ones.

| Offered jobs/s | Commit | Completed jobs/s | Refused | p99 first row, ms | p99 commit, ms | Jobs per core-second | Stolen cores |
|---|---|---|---|---|---|---|---|
| 1,500 | 86d52a43 | 1,479, 1,474, 1,479 | 0 | 14.3, 16.9, 15.7 | 13.6, 15.7, 14.1 | 90, 84, 90 | 0.02, 0.10, 0.04 |
| 1,500 | c4a11f7e | 1,486, 1,485, 1,482 | 0 | 11.2, 11.8, 11.3 | 10.9, 11.2, 11.2 | 81, 82, 81 | 0.06, 0.06, 0.22 |
| 2,000 | 86d52a43 | 1,982, 1,954, 1,988 | 0 | 20.0, 23.9, 20.5 | 17.6, 20.2, 17.9 | 99, 96, 99 | 0.03, 0.04, 0.02 |
| 2,000 | c4a11f7e | 1,985, 1,971, 1,986 | 0 | 24.6, 18.7, 17.9 | 20.6, 16.8, 16.2 | 93, 92, 93 | 0.30, 0.02, 0.04 |
| 2,500 | 86d52a43 | 2,170, 2,144, 2,262 | 2,229, 2,539, 1,430 | 31.9, 36.3, 33.5 | 26.4, 27.8, 26.4 | 102, 100, 106 | 0.01, 0.05, 0.01 |
| 2,500 | c4a11f7e | 2,089, 2,103, 2,088 | 3,055, 2,838, 3,027 | 43.9, 42.8, 39.2 | 35.8, 35.3, 30.6 | 94, 95, 95 | 0.03, 0.01, 0.04 |
| 3,000 | 86d52a43 | 2,176, 1,929, 2,215 | 6,937, 9,222, 6,603 | 30.5, 34.8, 30.1 | 25.5, 28.8, 25.0 | 102, 94, 104 | 0.01, 0.89, 0.01 |
| 3,000 | c4a11f7e | 2,070, 2,142, 2,115 | 7,962, 7,280, 7,517 | 32.7, 33.5, 36.0 | 26.8, 27.8, 29.6 | 95, 97, 96 | 0.08, 0.01, 0.04 |

## Where the time goes

The limit is [3.8 to 5.2 ms of CPU a job](full-size-427a936c.md#beside-the-limit). At 2,000 jobs/s c4a11f7e takes 10.7 ms, which is 2.1 to 2.8 times the limit.
These are medians. The controllers take 0.03 ms or less, and the load generator, which is not counted, 1.6 ms. The kernel's counters account for only 29.5 to 31.5 of the 32 cores.

| Offered jobs/s | Commit | Query, ms a job | Log, ms | Storage, ms | User cores | Kernel cores | I/O wait | Idle cores |
|---|---|---|---|---|---|---|---|---|
| 1,500 | 86d52a43 | 8.04 | 1.12 | 1.92 | 12.2 | 4.9 | 0.1 | 12.6 |
| 1,500 | c4a11f7e | 9.06 | 1.41 | 1.82 | 13.9 | 5.8 | 0.1 | 10.7 |
| 2,000 | 86d52a43 | 7.66 | 0.99 | 1.46 | 16.9 | 5.4 | 0.1 | 8.3 |
| 2,000 | c4a11f7e | 8.28 | 1.05 | 1.43 | 18.1 | 5.8 | 0.1 | 7.0 |
| 2,500 | 86d52a43 | 7.60 | 0.93 | 1.28 | 18.9 | 5.3 | 0.1 | 6.8 |
| 2,500 | c4a11f7e | 8.21 | 0.94 | 1.40 | 19.7 | 5.4 | 0.1 | 6.1 |
| 3,000 | 86d52a43 | 7.58 | 0.92 | 1.30 | 19.0 | 5.3 | 0.1 | 6.8 |
| 3,000 | c4a11f7e | 8.09 | 0.94 | 1.42 | 19.6 | 5.4 | 0.1 | 6.2 |

Each cell below has the mean ms and the main [stages](../../docs/operations/monitoring.md#where-a-requests-time-goes) of the run with the median total. *Typical* is the median's latency class, and *slowest* is the slowest 1%.
The typical requests at 3,000 are within 0.1 ms of those at 2,500.

| Offered jobs/s | Commit | Typical read | Typical write | Slowest reads | Slowest writes |
|---|---|---|---|---|---|
| 1,500 | 86d52a43 | 3.1: `lookup` 1.7, `thread` 0.7, `page_read` 0.6 | 7.0: `append` 5.2, `thread` 0.9 | 9.8: `page_read` 3.4, `thread` 3.3, `lookup` 2.9 | 23.5: `append` 8.7, `thread` 6.0, `page_read` 5.4 |
| 1,500 | c4a11f7e | 1.5: `lookup` 0.8, `thread` 0.4, `page_read` 0.2 | 3.8: `append` 2.9, `thread` 0.5 | 7.5: `thread` 3.9, `page_read` 2.0, `lookup` 1.3 | 16.1: `thread` 6.5, `append` 4.4, `page_read` 2.7 |
| 2,000 | 86d52a43 | 3.4: `lookup` 2.3, `thread` 0.6, `page_read` 0.4 | 7.6: `append` 6.0, `thread` 0.9 | 12.6: `lookup` 4.4, `thread` 4.1, `page_read` 3.8 | 24.8: `append` 7.9, `thread` 6.2, `page_read` 6.1 |
| 2,000 | c4a11f7e | 3.3: `lookup` 2.1, `thread` 0.7, `page_read` 0.4 | 7.3: `append` 5.4, `thread` 1.1 | 12.4: `thread` 6.2, `lookup` 3.0, `page_read` 3.0 | 25.4: `thread` 9.4, `append` 6.6, `page_read` 5.1 |
| 2,500 | 86d52a43 | 7.2: `lookup` 5.3, `thread` 0.9, `page_read` 0.8 | 13.7: `append` 9.4, `thread` 1.7 | 21.6: `lookup` 8.2, `page_read` 7.4, `thread` 5.7 | 27.8: `append` 11.7, `page_read` 5.5, `lookup` 5.2 |
| 2,500 | c4a11f7e | 7.3: `lookup` 5.2, `thread` 1.1, `page_read` 0.8 | 13.9: `append` 9.7, `thread` 2.0 | 27.7: `thread` 11.3, `lookup` 9.2, `page_read` 6.8 | 44.8: `thread` 15.7, `append` 14.6, `page_read` 7.9 |

## The hot branch

| Clients | Commit | HTTP, commits/s | p50, ms | WebSocket, commits/s | p50, ms |
|---|---|---|---|---|---|
| 1 | 86d52a43 | 726, 575, 789 | 1.35, 1.73, 1.25 | 775, 720, 751 | 1.27, 1.37, 1.31 |
| 1 | c4a11f7e | 676, 763, 748 | 1.43, 1.29, 1.31 | 589, 787, 797 | 1.67, 1.25, 1.24 |
| 128 | 86d52a43 | 19,106, 16,428, 20,959 | 6.6, 7.7, 6.0 | 17,081, 16,268, 17,738 | 7.5, 7.8, 7.1 |
| 128 | c4a11f7e | 13,925, 17,960, 17,115 | 9.1, 7.0, 7.4 | 12,162, 15,117, 15,090 | 10.4, 8.4, 8.4 |

With 128 clients, **the median fell by 12% over WebSocket**, where the ranges do not overlap, and by 10% over HTTP, where they do.

## The load

| | 86d52a43 | c4a11f7e |
|---|---|---|
| MB/s | 140, 132, 134 | 166, 207, 187 |
| Log nodes, disk bytes for each byte | 5.27, 5.47, 5.31 | 0.24, 0.24, 0.24 |
| Storage nodes, disk bytes for each byte | 6.94, 7.11, 6.85 | 3.01, 3.01, 3.01 |
| Query nodes, core-seconds per GB | 4.2, 4.2, 4.1 | 7.6, 6.0, 6.6 |
| Log nodes, core-seconds per GB | 15.7, 16.4, 15.4 | 3.4, 2.5, 3.0 |
| Storage nodes, core-seconds per GB | 13.4, 14.3, 12.8 | 9.5, 7.2, 8.2 |

The tenant had the default write quota of 256 MiB/s. The design is in [direct chunks](../decisions/direct-chunks.md).

## What stands in the way

- **CPU on the query nodes.** 135 jobs per core-second allow 7.4 ms a job in all, and they alone take 8.3. [No arrangement of threads reduced that much](../decisions/shared-event-loops.md#where-the-time-goes).
  At 10.6 ms, and 1.6 for the generator, 2,500 jobs/s would need 30 of the 32 cores.
- **A ceiling with six idle cores.** A [fifth thread for connections](../decisions/shared-event-loops.md#the-ceiling) was expected to move it to 2,800 jobs/s, and it did not move up.
  In overload a typical read still spends 5.2 of 7.3 ms in `lookup`, and the slowest requests now wait twice as long for a SQL thread. Single threads were not sampled, so the queue behind `lookup` is not identified.
  The runs also did not record whether the nodes or the generator's `--max-active-jobs` refused the jobs.
- **Two regressions without an isolated cause.** Query nodes take 7% to 13% more CPU a job, and the hot branch is slower. On 8 cores, more connection threads (b15e878b) had effects of the same direction.
  [Sender pacing](../decisions/sender-pacing.md) can also send smaller batches. The next measurement is this build with and without b15e878b.
- **The load** keeps only three to four cores busy, so the machine's CPU does not limit it. The time of a transaction, 0.47 to 0.66 s, was not profiled in these runs.
