# The PostgreSQL branch job at 200 jobs a second

dd6ec731 completed all of 200 offered jobs/s at 9.9 to 10.1 jobs per core-second. 86d52a43 completed 124 to 137, at 6.3 to 6.9.
**The limits held at 140 jobs/s in three runs, at 170 in two, and at 200 in none.** The nodes took 47 to 48 ms of a job, against a target of 35.

The comparison includes every change between the two commits. Most of them are [fewer requests and reads](../decisions/postgres-preloading.md), the [base image](../decisions/postgres-base-image.md)
and cheaper PostgreSQL processes. It precedes the removal of the log's millisecond timers.

## Method

```sh
cargo build --release --locked --bin pagefork
target/release/pagefork bench branch-jobs --engine postgres --tenants 40 --data-megabytes 800 --depth 10 \
  --trial-rates 100,140,170 --trial-duration 8 --rate 200 --warm-up 6 --duration 12 --lifetime-scale 0.4 --follow-urls --seed 4817
```

The commits alternated three times on an otherwise idle VM with 32 AMD EPYC vCPUs and PostgreSQL 15. No run had a wrong answer, and no admitted job failed. Cells list the runs in their order.
The vCPUs waited 16.5, 10.2 and 48.3 s for their host in the runs of 86d52a43, and 1.9, 2.7 and 9.5 s in those of dd6ec731, which favors the latter.
86d52a43 was nevertheless faster here than [67144495 on another machine](postgres-job-without-fuse.md), so compare only within this entry.

The data set, the lifetimes and the windows are far smaller than the standard ones. The query nodes' caches had the same bytes in both builds, but dd6ec731 compresses their pages.

## All runs

| Offered jobs/s | Commit | Completed jobs/s | Refused | p99 first row, ms | p99 commit, ms | p99 page read, at most, ms | File operations of a job that waited |
|---|---|---|---|---|---|---|---|
| 100 | 86d52a43 | 92, 93, 93 | 0 | 239, 144, 135 | 26, 22, 22 | 3, 3, 3 | 126, 125, 123 |
| 100 | dd6ec731 | 95, 95, 95 | 0 | 61, 63, 70 | 10, 11, 14 | 2, 2, 3 | 56, 55, 56 |
| 140 | 86d52a43 | 130, 131, 126 | 0 | 375, 222, 295 | 69, 41, 59 | 7.5, 5, 7.5 | 136, 129, 134 |
| 140 | dd6ec731 | 135, 135, 135 | 0 | 59, 53, 68 | 11, 11, 14 | 3, 3, 5 | 40, 40, 40 |
| 170 | 86d52a43 | 110, 123, 112 | 0, 0, 22 | 1,080, 636, 1,247 | 308, 169, 315 | 15, 10, 15 | 181, 168, 167 |
| 170 | dd6ec731 | 162, 164, 161 | 0 | 87, 76, 103 | 17, 16, 22 | 5, 5, 5 | 37, 36, 37 |
| 200 | 86d52a43 | 134, 137, 124 | 825, 577, 852 | 1,591, 1,345, 1,379 | 358, 317, 400 | 20, 15, 20 | 138, 142, 150 |
| 200 | dd6ec731 | 201, 201, 200 | 0 | 225, 206, 297 | 56, 48, 87 | 10, 10, 15 | 39, 38, 39 |

## Time beside the limit

The limit is [43 ms of CPU a job](full-size-427a936c.md#beside-the-limit), of which the nodes have 5.

| At 200 offered jobs/s | 86d52a43 | dd6ec731 |
|---|---|---|
| Jobs per core-second | 6.77, 6.87, 6.34 | 10.09, 10.13, 9.90 |
| Multiple of the limit | 3.4, 3.4, 3.7 | 2.3, 2.3, 2.3 |
| PostgreSQL's processes, ms | 78, 77, 85 | 52, 51, 54 |
| Query nodes, ms | 43, 44, 47 | 29, 29, 29 |
| Storage nodes, ms | 14.6, 13.7, 14.4 | 9.2, 9.7, 9.5 |
| Log nodes, ms | 11.1, 10.8, 11.4 | 9.1, 9.2, 8.6 |
| Storage reads of a job | 163, 169, 178 | 36, 35, 36 |
| kB that each log node wrote for a job | 251, 258, 245 | 245, 227, 223 |
| Median first row, ms | 351, 340, 353 | 79, 74, 105 |
| Median commit, ms | 34, 31, 34 | 11, 11, 14 |
| Cores in user code | 10.0, 9.9, 9.5 | 9.7, 9.7, 9.9 |
| Cores in the kernel | 10.8, 10.8, 10.8 | 11.4, 11.6, 11.7 |
| Idle cores | 9.3, 9.4, 9.4 | 8.6, 8.7, 8.0 |

## Typical and slowest requests

These are of dd6ec731 at 200 jobs/s: the mean ms of each run, and then the main stages of the first.

| Kind | Typical | Slowest 1% |
|---|---|---|
| `fork` | 14, 13, 14: `append` 6.2, `instance` 3.2, `other` 3.0 | 52, 34, 39: `instance` 36, `append` 8.1 |
| `postgres_login` | 14, 14, 14: `other` 7.2, `instance` 3.2, `lookup` 2.4 | 139, 139, 194: `instance_start` 121, `instance` 14 |
| `postgres_statement` | 3.3, 3.3, 7.2: `instance` 2.4, `lookup` 0.9 | 49, 37, 76: `instance` 49 |
| `postgres_file` | 1.4, 1.4, 3.2: `page_read` 1.1, `thread` 0.2 | 13, 13, 15: `append` 9.2, `page_read` 2.7 |

## What stands in the way

1. **Latency rises steeply from 170 to 200 jobs/s while a quarter of the cores is idle.** The slowest statements take three to five times as long as the slowest file operations, inside the instance.
   They may have several such operations in series, or wait for a CPU beside idle ones. No off-CPU profile was taken, so the cause is unknown.
2. **The query node's cost follows its wake-ups.** A profile at 30 jobs/s, before the last changes, had 55 ms: 20 in the pinned threads, 6.4 in the runtime's scheduling, 6.4 in the connections to other nodes,
   6.2 in sessions, 3.3 in page misses, 3.0 in preloading, 3.0 in starts, 2.7 in batches for the log, and 2.1 in commits. Each of about 33 statements still asks two log nodes for the ownership.
3. **The log's bytes have hardly changed.** A fork's commits had 125 kB and its parent's 17. A one-row write commits about 10 kB, mostly the page images in its WAL.
4. **A job still has 35 storage reads.** With 10 tenants, about half of the fetched pages had never been read on that node.
