# The PostgreSQL branch job with the standard tenants, depth and lifetimes

ef297d65 completes all of 200 offered jobs/s at 8.8 to 9.1 jobs per core-second. d13ccc8c completed 102 to 106, at 6.0 to 6.2.
**The target of 200 within the limits, at 10 per core-second, is missed.** The limits held at 160 in three runs. At 200, only the p99 commit exceeds its limit, with 28 to 38 ms.

[Earlier runs](postgres-job-at-200.md) had shortened lifetimes, which hid how much the cost grew with the live forks.
The comparison includes every change between the two commits. Those for this job are in [one entry](../decisions/postgres-kernel-costs.md), and idle throwaways may now use more of a large machine. That last change was not timed alone.

## Method

```sh
cargo build --release --locked --bin pagefork
target/release/pagefork bench branch-jobs --engine postgres --postgres-version 15 --data-megabytes 2000 \
  --trial-rates 160 --trial-duration 21 --rate 200 --warm-up 10 --duration 25 --follow-urls --seed 9173
```

The commits alternated three times on an otherwise idle VM with 32 AMD EPYC vCPUs. Those waited 1.7, 4.1 and 24.0 s for their host in the runs of d13ccc8c, and 4.5, 5.2 and 6.3 s in those of ef297d65.
The data is 3.7 GB, a quarter of the standard, and the windows are far shorter than 180 s. The live forks were still increasing, and reached 3,200. No answer was wrong.

## Time beside the limit

The limit is [43 ms of CPU a job](full-size-427a936c.md#beside-the-limit). The rows are at 200 offered jobs/s, except the first two.

| | d13ccc8c | ef297d65 |
|---|---|---|
| At 160 jobs/s: p99 first row, ms | 6,152, 4,162, 4,033 | 83, 82, 88 |
| At 160 jobs/s: p99 commit, ms | 124, 50, 54 | 15, 15, 16 |
| Completed jobs/s | 102, 106, 102 | 196, 196, 196 |
| Refused jobs; no other failed | 2,070, 1,975, 2,093 | 0 |
| Jobs per core-second | 6.25, 6.11, 6.01 | 9.11, 8.78, 9.06 |
| Multiple of the limit | 3.7, 3.8, 3.9 | 2.6, 2.6, 2.6 |
| Median first row, ms | 965, 981, 1,006 | 44, 51, 45 |
| p99 first row, ms | 3,856, 3,981, 3,879 | 144, 174, 150 |
| Median commit, ms | 7.0, 8.3, 8.5 | 7.0, 8.5, 7.2 |
| p99 commit, ms | 36, 46, 47 | **28, 38, 32** |
| p99 page read, at most, ms | 10, 10, 10 | 7.5, 10, 10 |
| PostgreSQL's processes, ms a job | 74, 78, 79 | 49, 52, 50 |
| Query nodes, ms | 53, 53, 54 | 37, 38, 38 |
| Storage nodes, ms | 18, 17, 17 | 12, 13, 12 |
| Log nodes, ms | 16, 16, 16 | 11, 11, 11 |
| Cores in user code | 6.9, 7.3, 7.1 | 11.0, 11.4, 11.0 |
| Cores in the kernel and its interrupts | 11.5, 12.1, 11.9 | 11.0, 11.5, 11.2 |
| Idle cores, with those that wait for the disk | 12.8, 11.7, 12.1 | 8.8, 8.0, 8.6 |
| Instances' memory, GB | 36, 33, 32 | 40, 41, 41 |

## Typical and slowest requests

These are of ef297d65 at 200 jobs/s: the mean ms of each run, and then the main stages of the first.

| Kind | In a job | Typical | Slowest 1% |
|---|---|---|---|
| `fork` | 1 | 7.0, 7.4, 7.1: `append` 3.9, `instance` 1.3 | 64, 68, 64: `append` 20, `instance` 16, `thread` 14, `other` 13 |
| `postgres_login` | 3.2 | 6.8, 13, 13: `other` 3.2, `instance` 1.8, `lookup` 1.2 | 93, 116, 100: `instance_start` 71 |
| `postgres_statement` | 32 | 3.3, 3.3, 3.3: `instance` 3.2 | 27, 33, 31: `instance` 25 |
| `postgres_file` that waits | 42 | 1.4, 1.4, 1.4: `page_read` 1.2 | 20, 23, 21: `append` 15, `page_read` 4.0 |

## What stands in the way

1. **The job needs 22 busy cores.** Even without new processes, a C program's wake-ups began to queue at that load on the shared VM. At 160 jobs/s the limits hold, so by arithmetic 200 need about 90 ms a job instead of 110.
2. **The slowest commits wait for the log.** The slowest file operations spend 15 to 17 ms in `append`. Each log node writes 216 to 226 kB a job, much of it page images, to the disk that the storage nodes use too. The disk's part of that wait was not measured.
   Omitting a fork's images needs a checkpoint with images before every persist, which a full disk can prevent. It was not built.
3. **The query nodes take 37 ms,** for 32 statements, 40 storage reads, 3.2 logins and about 300 file requests. No function had over 2% of their runtime's own code in a profile of d13ccc8c. A fork still calls its parent's owner twice.
4. **A new backend takes about 23 ms in user code,** which is unchanged. Only backends with warm catalog caches would cut that.

## Overload

`bench overload --engine postgres --tenants 10 --data-megabytes 100 --depth 3 --factors 3 --duration 20 --warm-up 8 --lifetime-scale 0.2` ran once on 8 cores of a busy machine, without LTO, with 3.6 s stolen.
At three times its capacity of 39 jobs/s, 103% of the capacity completed, and all 1,335 admitted jobs finished. The p99 first row took 972 ms, and the p99 refusal 202. The time until it was normal again was not measured.
