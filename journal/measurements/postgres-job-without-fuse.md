# The PostgreSQL branch job without FUSE

At 200 offered jobs/s, 67144495 completed 1.6 times as many jobs as 427a936c, and 1.8 times as many per core-second (medians). No admitted job failed.
It kept the limits at 60 jobs/s and not at 100. **The targets of 200 jobs/s and 10 jobs per core-second are missed.**
The comparison includes every change between the two commits, not only [the requests in shared memory](../decisions/postgres-file-requests.md).

## Method

```sh
cargo build --release --locked --bin pagefork
timeout -k 5 120 target/release/pagefork bench branch-jobs --engine postgres --tenants 40 --data-megabytes 800 --depth 10 \
  --trial-rates 60,100,140 --trial-duration 8 --rate 200 --warm-up 6 --duration 12 --lifetime-scale 0.4 --follow-urls --seed 4817
```

The two commits alternated three times on an otherwise idle VM with 32 AMD EPYC vCPUs and PostgreSQL 15, without a warm-up run. The release profile has thin LTO.
`/proc/stat` was sampled every 0.5 s. All six runs exited with status 0, and none had a wrong answer. Cells list the runs in their order.

| Whole run, with the load of the data | 427a936c | 67144495 |
|---|---|---|
| Wall time, s | 105, 102, 104 | 98, 100, 104 |
| CPU time that the host measured, s | 1,838, 1,689, 1,725 | 1,296, 1,326, 1,398 |
| Stolen time: the vCPUs' wait for the host, s | 3.7, 2.0, 4.2 | 2.4, 1.1, 2.6 |

The windows are short, the data set and the lifetimes are smaller than the standard ones, and each rate inherits the live jobs of the one before it.
A p99 at 60 jobs/s depends on about five jobs. All runs had the same seed.

## All runs

The limits are a p99 of 250 ms to the first row, 20 ms for a commit or a page read, and 0.1% of failed or refused jobs. *Failed* excludes the refused jobs.

| Offered jobs/s | Commit | Completed jobs/s | Failed | Refused | p99 first row, ms | p99 commit, ms | p99 page read, at most, ms |
|---|---|---|---|---|---|---|---|
| 60 | 427a936c | 56, 58, 57 | 15, 4, 6 | 0, 0, 0 | 351, 205, 241 | 31, 23, 24 | 5, 3, 3 |
| 60 | 67144495 | 58, 58, 58 | 0, 0, 0 | 0, 0, 0 | 135, 152, 174 | 13, 15, 17 | 2, 2, 3 |
| 100 | 427a936c | 28, 85, 77 | 38, 36, 37 | 0, 0, 0 | 3,547, 629, 829 | 449, 64, 101 | 10, 7.5, 7.5 |
| 100 | 67144495 | 100, 99, 100 | 0, 0, 0 | 0, 0, 0 | 166, 150, 157 | 29, 35, 27 | 5, 5, 5 |
| 140 | 427a936c | 28, 33, 31 | 181, 48, 103 | 0, 0, 0 | 9,912, 9,183, 9,617 | 1,241, 1,064, 1,244 | 50, 50, 20 |
| 140 | 67144495 | 108, 114, 111 | 0, 0, 0 | 0, 0, 0 | 418, 281, 371 | 109, 54, 68 | 7.5, 5, 7.5 |
| 200 | 427a936c | 67, 77, 71 | 119, 39, 114 | 1,114, 1,078, 1,077 | 9,839, 9,658, 9,847 | 758, 708, 752 | 50, 50, 50 |
| 200 | 67144495 | 109, 119, 115 | 0, 0, 0 | 1,091, 958, 837 | 1,871, 1,412, 2,024 | 405, 402, 434 | 50, 20, 50 |

At 200, 2,448 jobs arrived in each window. The error messages of 427a936c were not kept, so the cause of its failures at 60 jobs/s is unknown.
At 140, no job of 67144495 failed or was refused, so its lower completed rate means that it fell behind.

## Time beside the limit

The limit is [43 ms of CPU a job](full-size-427a936c.md#beside-the-limit), or 740 jobs/s on 32 cores: the same SQL on a warm local server with two new connections (37.5 ms), and the SQLite job's 5 ms.
CPU time is divided by the completed jobs, so it includes the work for refused and failed ones.

| At 200 offered jobs/s | 427a936c | 67144495 |
|---|---|---|
| Jobs per core-second | 2.76, 3.34, 3.09 | 5.38, 5.67, 5.48 |
| CPU a job, ms | 362, 299, 324 | 186, 176, 182 |
| Multiple of the limit | 8.4, 7.0, 7.5 | 4.3, 4.1, 4.2 |
| PostgreSQL's processes, ms | 206, 165, 176 | 94, 93, 98 |
| Query nodes, ms | 111, 96, 105 | 56, 53, 54 |
| Storage nodes, ms | 24, 20, 24 | 20, 17, 17 |
| Log nodes, ms | 21, 18, 19 | 15, 13, 13 |
| Controller, ms | 0.4, 0.3, 0.4 | 0.5, 0.4, 0.5 |
| Cores of the servers | 24.1, 23.1, 23.0 | 20.3, 21.0, 21.0 |
| Cores of the machine | 26.8, 24.5, 24.6 | 22.1, 22.9, 22.8 |
| Median first row, ms | 4,682, 3,838, 3,672 | 408, 350, 432 |
| Median read, ms | 23, 20, 23 | 22, 21, 26 |
| Median commit, ms | 38, 32, 39 | 37, 34, 41 |

Under overload, the median read and commit did not improve. One run at 0ec5a103, with 10 tenants and 300 MB, had 5.9 jobs per core-second at 120 jobs/s and 4.0 at 200.
That data set was not repeated, so those figures are not comparable.

## Shares of time

These are mean cores of the 32, as the range of three runs. User time includes processes with a positive nice value. At most 0.1 cores were stolen in any window.

| Offered jobs/s | Commit | User | Kernel | Soft interrupts | I/O wait | Idle |
|---|---|---|---|---|---|---|
| 60 | 427a936c | 5.2 to 5.5 | 8.3 to 11.2 | 0.8 to 0.9 | 2.9 to 3.2 | 9.9 to 13.0 |
| 60 | 67144495 | 4.2 to 4.8 | 4.7 to 5.4 | 0.8 to 0.9 | 0.1 to 0.3 | 19.5 to 21.5 |
| 100 | 427a936c | 8.2 | 13.5 to 15.4 | 0.7 to 0.8 | 3.4 to 3.8 | 3.1 to 4.7 |
| 100 | 67144495 | 7.7 to 8.3 | 8.4 to 8.9 | 1.1 | 0.5 | 12.0 to 12.9 |
| 140 | 427a936c | 8.1 to 9.0 | 15.2 to 17.6 | 0.5 to 0.6 | 3.1 to 4.0 | 1.8 to 2.5 |
| 140 | 67144495 | 9.8 to 10.5 | 10.5 to 11.2 | 0.9 to 1.0 | 0.4 to 0.7 | 7.8 to 9.2 |
| 200 | 427a936c | 8.5 to 8.6 | 16.0 | 0.5 to 0.6 | 3.9 to 4.1 | 2.0 to 2.2 |
| 200 | 67144495 | 10.3 to 10.8 | 11.1 to 11.4 | 0.7 to 0.8 | 0.4 to 0.6 | 7.9 to 8.4 |

## Typical and slowest requests

Only 67144495 reports [stages](../../docs/operations/monitoring.md#where-a-requests-time-goes). *Typical* is the median's latency class, and *slowest* is the slowest 1%.
Each cell has the mean ms of the three runs, and then the main stages of the run with the median total. `postgres_file` counts only the file operations that waited.

| Offered jobs/s | Kind | Typical | Slowest |
|---|---|---|---|
| 60 | `fork` | 3.1, 3.6, 3.7: `append` 1.7, `instance` 0.8, `other` 0.8 | 15, 24, 25: `instance` 17, `append` 5.4 |
| 60 | `postgres_login` | 6.3, 6.5, 6.5: `other` 3.3, `instance` 2.2, `lookup` 0.7 | 88, 97, 124: `instance_start` 69, `instance` 27 |
| 60 | `postgres_statement` | 3.2, 3.2, 3.2: `instance` 3.2 | 14, 15, 19: `instance` 15 |
| 60 | `postgres_file` | 0.46, 0.51, 0.52: `page_read` 0.39, `compute` 0.06, `thread` 0.06 | 2.8, 2.9, 4.0: `append` 2.3, `page_read` 0.3 |
| 100 | `fork` | 7.3, 6.9, 7.0: `append` 3.5, `instance` 1.6, `other` 1.5 | 32, 26, 35: `instance` 18, `append` 12 |
| 100 | `postgres_login` | 7.2, 7.0, 7.3: `other` 3.2, `instance` 2.6, `lookup` 1.1 | 114, 97, 98: `instance_start` 68, `instance` 28 |
| 100 | `postgres_statement` | 3.3, 3.3, 3.3: `instance` 3.2 | 28, 27, 27: `instance` 27 |
| 100 | `postgres_file` | 0.54, 0.53, 0.55: `page_read` 0.42, `compute` 0.06, `thread` 0.06 | 9.2, 10.8, 8.5: `append` 6.7, `page_read` 1.9 |
| 200 | `fork` | 7.2, 15, 15: `append` 6.2, `other` 3.8, `instance` 3.5 | 123, 92, 130: `instance` 56, `other` 37, `append` 20, `thread` 11 |
| 200 | `postgres_login` | 32, 32, 71: `other` 15, `instance` 8.6, `lookup` 4.5, `thread` 2.3 | 1,292, 889, 1,287: `instance_start` 1,070, `instance` 209 |
| 200 | `postgres_statement` | 14, 14, 32: `instance` 12, `lookup` 1.9 | 352, 360, 372: `instance` 360 |
| 200 | `postgres_file` | 3.3, 3.3, 3.3: `page_read` 2.6, `thread` 0.6 | 27, 22, 35: `append` 12, `page_read` 10, `thread` 4.9 |

At 200, a completed job had 3.2 to 3.6 logins, 32 to 37 statements, and 132 to 150 file operations that waited. The forks at that rate include the refused ones.

Why the slowest were slow:

- **Logins** had more work: they started an instance. That took 64 to 86 ms at 60 and 100 jobs/s, and 613 to 1,070 ms at 200. The typical login found a running instance.
- **Forks** waited longest for the parent's instance in eight of the nine windows, and for the log in the other.
- **File operations** waited for the log: 2.3 to 2.7 ms at 60 jobs/s, and 6.7 to 9.2 ms at 100. At 200 they waited about as long for storage nodes.
- **Statements** waited for PostgreSQL. That stage does not separate its computing, its waits for a CPU or a lock, and its file operations.

## What stands in the way

1. **CPU per job.** At 182 ms, 200 jobs/s need 36 cores. Ten jobs per core-second allow 100 ms, and PostgreSQL's processes alone take 93 to 98, or 2.5 times the warm local server.
   The nodes take another 83 to 91 ms, against 5 in the limit. Both parts must shrink. The kernel has half of the busy time.
2. **Throughput stops at 108 to 119 jobs/s while a quarter of the cores is idle.** Using those cores at the same cost would give about 160 jobs/s.
   From 100 to 200 offered jobs/s, a typical page wait grows sixfold and the slowest starts about tenfold. These runs do not show which queue or lock leaves the cores idle; that needs an off-CPU profile.
3. **Commits miss their limit first.** At 100 jobs/s only the commit's p99 exceeds its limit, while 12 cores are idle. The wait for the log in the slowest file operations is then about three times that at 60.
   Whether the log waits for the shared disk or for a CPU was not measured.
4. **A job has over 130 file operations that wait,** typically for a page. That is roughly 70 ms a job at the 0.5 ms of light load, and 450 ms at the 3.3 ms of overload.
