# The figures of earlier commits

The manual's performance page had these figures until 59a1088b. They come from about 18 commits, and "now" means the commit that each section names.
[Performance](../../docs/reference/performance.md) has the current ones.

Each figure is from `cargo run --release -- bench NAME` with default flags, unless the flags are given.
[Benchmarks](../../docs/reference/benchmarks.md) defines the workloads. Every answer was checked against a model, and none was wrong.
Most figures are at `0ec5a103` or earlier. In [short alternating runs](cost-of-durability-fixes.md), later fixes cost `pgbench` about 8% of its writes,
PostgreSQL 4% of its jobs per core-second, and a hot branch over HTTP 3% of its commits through one node and 55% through two. The SQLite branch job is unchanged. Figures at commits before `973fd17` predate some or all of the correctness fixes that
[cost the branch job 7% of its jobs per core-second](cost-of-correctness-fixes.md#at-1500-jobs-a-second).

The machine is an otherwise idle VM: 32 AMD EPYC vCPUs, 125 GiB, Linux 6.18, and ext4 on one virtual disk whose
`fdatasync` takes 0.2 ms. It runs every node and the load generator, so no figure includes a network's latency.

## branch-jobs

The targets are 5,000 jobs/s and 200 per core-second. **Both are missed.** Three replicas, fsync, authentication, quotas (at their maximum),
fair scheduling, flush, compaction, GC and TLS between nodes are on.

### On 2 GB

Three runs at `c4a11f7e` of `--follow-urls --tenants 200 --data-megabytes 2000 --lifetime-scale 0.1`, for 9 s at each rate. [The journal](sqlite-job-with-sender-pacing.md) has the stages of typical and slow requests.

| Offered jobs per second | 1,500 | 2,000 | 2,500 |
|---|---|---|---|
| Verified jobs per second | 1,486, 1,485, 1,482 | 1,985, 1,971, 1,986 | **2,089, 2,103, 2,088** |
| Jobs per core-second | 81, 82, 81 | 93, 92, 93 | 94, 95, 95 |
| p99 first row, ms (limit: 20) | 11, 12, 11 | **25**, 19, 18 | **44, 43, 39** |
| p99 commit, ms (limit: 20) | 11, 11, 11 | **21**, 17, 16 | **36, 35, 31** |

Query nodes now [prefetch a request's memory](../decisions/cache-misses.md#what-was-kept), which saves 2% to 5% of their CPU. These runs predate that.

From about 22 busy cores on, the nodes' threads wait for each other's CPUs although some are idle. Requests then slow down until the query nodes refuse forks.
With the log and storage nodes on 8 CPUs of their own, a mean write at 1,950 jobs/s [took 8.1 ms instead of 9.8](../decisions/cache-misses.md#the-ceiling).

### The standard data set

Three runs at `2e961395` of `--follow-urls --lifetime-scale 0.1`, for 10 s at each rate. The VM's CPUs waited 101, 3 and 4 s for their host.
[The journal](sqlite-job-with-prefetching.md) has the command, the stages of typical and slow requests, and a comparison with `d13ccc8c`.

| Offered jobs per second | 1,500 | 2,000 | 2,500 |
|---|---|---|---|
| Verified jobs per second | 1,424, 1,472, 1,470 | **1,757**, 1,929, 1,952 | **1,829, 2,133, 2,264** |
| Jobs per core-second | 77, 80, 81 | 87, 90, 93 | 91, 98, 103 |
| p99 first row, ms (limit: 20) | **27**, 12, 12 | **53, 29, 22** | **42, 45, 47** |
| p99 commit, ms (limit: 20) | **24**, 11, 12 | **44, 24**, 19 | **35, 36, 39** |
| p99 page read, at most, ms (limit: 20) | 7.5, 5, 5 | 15, 7.5, 5 | 10, 10, 10 |
| Refused jobs (limit: 0.1%) | 0 | **1,697**, 0, 0 | **6,519, 3,456, 2,017** |
| Median CPU per job: query, log, storage, ms | 8.9, 1.4, 2.1 | 8.3, 1.1, 1.6 | 7.9, 1.0, 1.4 |

**Two runs kept the limits at 1,500 jobs/s, and none at 2,000.** The nodes' memory peaked at 13.3 GiB (limit: 16). The runs begin soon after the load and are too short to show the cost of GC.

Ten runs of `--rate 500 --warm-up 2 --duration 5 --lifetime-scale 0.1` at `234c770` each verified all 2,480 measured jobs. In one, at least two jobs of the warm-up
failed at their deletion, probably because their TTL of 6 s had passed. So soon after the load, the p99 first row was **22 to 38 ms** in nine runs and **128 ms** in one.
Neither commit has been measured at full length or in the release archive's build.

### Full-length runs

One full-length run each at `6290569`, with no unmet condition. The release archive's build is that of `scripts/build-optimized.sh`. The plain build is
`cargo build --release`, at the slightly earlier `2b353fa`.

| Figure | Archive, `--rate 1800` | Archive, `--rate 2000` | Plain, `--rate 2000` | Limit |
|---|---|---|---|---|
| Verified jobs per second | 1,803 | 1,929 | 2,003 | |
| Jobs per core-second | 112.5 | 107.1 | 102.4 | |
| p99 first row, ms | 16.8 | **57.1** | **27.9** | 20 |
| p99 commit, ms | 13.3 | **46.6** | **22.5** | 20 |
| p99 page read, at most, ms | 3 | 15 | 5 | 20 |
| Failed jobs | 0 of 324,626 | **13,196** of 360,693 | 0 of 360,693 | 0.1% |
| CPU per job: query, log, storage, ms | 6.0, 1.0, 1.9 | 6.4, 1.0, 1.9 | 6.9, 1.1, 1.8 | |
| Peak memory of all nodes, GiB | 13.8 | 13.9 | 13.8 | 16 |
| Disk use after each window, GB | 18.5, 18.3, 18.5 | 18.1, 18.6, 19.0 | 18.7, 18.7, 19.0 | Level |
| Time for which the VM's CPUs waited for their host, s | 26 | 647 | 23 | |

1,800 jobs/s was the highest rate at which these builds kept the limits. At 2,000 the result depended on the host. Three more runs with a variant of the archive's build
agree: [it kept the limits at 1,800, and missed them twice at 2,000](../decisions/release-build.md#full-length-runs).

### On separate machines

One short run each with `--follow-urls` and 2 GB, on shared VMs whose network alone adds 12 to 20 ms to a first row. [The journal](separate-machines.md) has the
method, the other runs and the bottlenecks.

| Machines | Jobs per second | p99 first row | Target |
|---|---|---|---|
| 6 log nodes of 4 cores; 5 storage and 11 query nodes of 8 | 3,600. At 5,000, a fifth of the jobs failed | 51 to 67 ms | 5,000 within 20 ms: **missed** |

100 machines, with one core each except five log nodes of four, ran the standard data set with `--segment-size` 64 or 128 MiB, in builds without link-time or profile-guided optimization. Each rate ran once, for 21 to 120 s.
The target of 2,000 jobs/s, within 150 ms for first rows and commits and 20 ms for page reads, is **missed**. [The machines' CPU](placement-on-machines.md#run-8) bounds the rate, and differs between two sets of them.

| Machines | Offered jobs per second | Refused | Failed | p99 first row | p99 commit | p99 page read |
|---|---|---|---|---|---|---|
| Faster | 2,000 | 0.03% | 0 | 267 ms | 197 ms | 100 ms |
| Slower | 1,000 | 0 | 0 | 142 ms | 109 ms | 100 ms |
| | 1,500 | 0.01% | 0.2% | 477 ms | 627 ms | 500 ms |
| | 2,000 | 7.4% | 0.6% | 877 ms | 1.6 s | 2 s |

The PostgreSQL job ran on 12 query machines of 8 cores, with 6 log machines of 4, 10 storage machines of 3 and 100 tenants, for 42 to 75 s in each period. No admitted job failed.
The target is 500 jobs/s, within 400 ms for first rows and the same other limits. It is met with 3.7 GB once the caches are warm, and **missed** with the standard data.

| 500 jobs per second | p99 first row | p99 commit | p99 page read |
|---|---|---|---|
| 3.7 GB, twice | 401; 266 ms | 76; 46 ms | 15 ms |
| 3.7 GB, with one query machine at a third of its speed | 276 ms | 49 ms | 15 ms |
| The standard 10.9 GB, twice | 475; 481 ms | 100; 96 ms | 20 ms |

### 40,000 tenants and the peak

One run of [`bench production`](../../docs/reference/benchmarks.md#production) for 15 minutes, in a build without link-time optimization. It had five failure domains, with 60 storage machines of 2 cores and 25 GB, 5 query machines of 8 cores, 5 log machines of 4, and 4 controllers.
No answer was wrong, and **no minute kept the limits.** The hosts withheld 10% to 18% of those roles' time, and 58% of the load generator's, so first rows and commits are upper bounds. [The journal](production-shape.md) has each minute.

| Figure | Measured |
|---|---|
| Data | 36,000 SQLite and 4,000 PostgreSQL tenants, and one database of 209 GB. Their 292 GB took 704 GB of disk |
| Jobs | 394 of 500 a second succeeded, with up to 160,805 live forks. The nodes refused 12% of the arrivals, and the generator 9% |
| p99 first row, by minute | 415 to 666 ms on SQLite, and 1.2 to 2.0 s on PostgreSQL |
| p99 commit, by minute | 228 to 381 ms on SQLite, and 273 to 608 ms on PostgreSQL |
| Quiet tenants' p99 page read, by minute | 34 to 59 ms, and up to 130 ms during the repair. The median was 6 ms |
| One connection's load | 87 MB/s before the peak. 52 GB during it took 18 minutes |
| Restarting 74 nodes in turn | 342 s. No SQLite job failed, and 14 PostgreSQL jobs lost their sessions |
| Losing a domain with 153 GB | 677 requests failed, all in that minute. Three replicas were back 190 s after the replacement timeout |

With only PostgreSQL, 12 query machines of 8 cores, 6 log machines of 4 and 15 storage machines of 2 held 153,711 live forks after eight minutes of the peak profile. They refused 1.1% of the forks, and the p99 first row
was 0.7 to 1.4 s. Four storage nodes were falling behind with their merges by then.

### Other inputs

One short run each at `fcad030`, with 2 GB and everything on one shared VM of 8 cores. Little is batched at these rates. [The journal](untuned-inputs.md) compares
them with 0.1.0.

| Input | Jobs per second | Jobs per core-second | p99 first row and commit, ms |
|---|---|---|---|
| `pagefork up` with its defaults, through `--url` | 200 | | 16, 11 |
| `--seed 77` | 250 | 49 | **41**, **22** |
| `--tables 300` | 120 | 30 | **30**, 9 |
| `--blob-bytes 12000` | 60 | 12 | **55**, **37** |
| One parent | 150 | 36 | **28**, 15 |
| Caches of 8 MB (query) and 4 MB (storage) | 100 | 21 | **32**, 20 |
| 4 cores, with the load generator (target: 500) | **221** of 500 | 66 | **551**, **648** |
| `--profile peak --rate 250 --lifetime-scale 60`, at `820d4d8`, with 155,286 live branches | 250 | | 18 to **37**, 12 to **24**, by minute |

That build had no [group commit](#hot-branch), and under load on that VM a commit held the lock for about 6 ms. That allowed about 170 commits a second on one branch, so
with one parent at 250 jobs/s, [commits timed out](untuned-inputs.md).

### Copying the SQLite file for each job

One 30 s run each of `--backend copy --latency-limit-ms 10000 --lifetime-scale 0.25 --max-copied-megabytes 50000 --warm-up 5
--duration 30`, at `cf4be6e`. It has no replicas, no network and no ancestry, and its CPU time includes the load generator's.

| Figure | `--rate 2` | `--rate 50 --shuffle-tenant-sizes` |
|---|---|---|
| Verified jobs per second | 2.0 | 48 |
| Jobs per core-second | 2.3 | 53 |
| First row, p50 and p99 | 168 and 4,616 ms | 14 and 1,057 ms |
| Commit, p50 and p99 | 0.6 and 191 ms | 0.9 and 143 ms |
| Failed jobs | 0 of 59 | 0 of 1,460 |

Both runs write about 900 MB/s, and neither is near the 20 ms limits. In one rate search each, forks timed out after 10 s at
4 jobs/s, and at 141 jobs/s with shuffled sizes; earlier trials may have left a backlog. With shuffled sizes, copying uses
less CPU per job than Pagefork does on the standard data set.

## overload

One run of `pagefork bench overload --duration 30 --warm-up 15`, with the standard data set on 32 idle AMD EPYC cores, in a release build without link-time optimization. The capacity was 1,444 jobs/s.

| Offered load | Verified jobs/s | Admitted jobs that failed | p99 first row | p99 refusal |
|---|---|---|---|---|
| 3 times the capacity | 1,406 | 0 of 64,881 | 33 ms | 3.3 ms |
| 10 times | 1,563 | 0 of 70,061 | 30 ms | 3.9 ms |

A step from no load to 3 times the capacity admits a backlog before the limit starts. In a run with 2 GB of data, the p99 first row of the next 12 s was 1.3 s, and no job failed.

**The memory target is missed.** Over the load and the run, a log node peaked at 105% of its budget, and a query node at 100.2%. The benchmark gives two thirds of a query node's budget to its page cache,
which does not reduce the other shares. Storage nodes peaked at 78%.

## fork

One run at `0ec5a103`.

| Figure | Measured | Target |
|---|---|---|
| Create p99, 1 MB and 2 GB parent | 1.9 and 1.6 ms | 2 ms |
| Create median, 2 GB over 1 MB | 0.96x | 1.2x |
| Delete p99, 1 MB parent | **3.6** ms | 2 ms: **missed** |
| Creates over 100 tenants | 59,000/s | 50,000/s |
| Deletes over 100 tenants | 55,000/s | 50,000/s |
| Creates on one parent | 53,000/s | 20,000/s |
| Memory per idle branch and replica, at 1 million | 375 B | 512 B |
| Disk per idle branch and replica, at 1 million | 67 B | 512 B |

## hot-branch

The rate of one SQLite branch in [three runs](sqlite-job-with-prefetching.md#the-hot-branch) with `--query-nodes 1 --clients 1,128 --duration 2` at `2e961395`. Every p99 was under 15 ms. The target is 10,000 commits/s with a p99 under 20 ms.

| Commits/s through one query node | 1 client | 128 clients |
|---|---|---|
| HTTP | 572 to 769 | 14,981 to 19,754 |
| WebSocket | 643 to 780 | 14,012 to 17,885 |

Several nodes [forward their writes to one](../../docs/internals/contended-writes.md). Each row is from three runs: the first of a development build at `30bac6a3` on six cores of a busy machine, and the second of a release build without LTO on eight cores.
The [journal](../decisions/contended-writes.md#the-result) has the commands.

| | HTTP | WebSocket | Target |
|---|---|---|---|
| The rate of eight nodes relative to one, with 64 clients | **0.46** to 0.78 | 0.63 to 0.74 | 0.5 |
| Commits/s through 16 nodes, with 256 clients and round trips of 3 ms | 5,360 to 6,026 | 4,509 to 5,199 | 2,000 |

A single client, or transactions that span several requests, reach under 1,000 commits/s.

## deleted-branches

One run, on a busy machine and with the data on tmpfs. With 4.5 million restorable branches in one tenant, the log leader had 539 MiB of resident memory and
each follower 485 MiB. The highest peak was 723 MiB, during a snapshot at about 3.5 million. The target is 1,024 MiB. Storage nodes peaked at 788 MiB.

## depth

One run at `973fd17`. Latencies are p99 in milliseconds. "Walk" is the naive lookup that probes each ancestor in turn.

| Case | Cold | Warm | Walk, cold | Walk, warm | Disk reads per cold page |
|---|---|---|---|---|---|
| Root's pages, depth 0 | 0.79 | 0.28 | 0.87 | 0.29 | 1.95 |
| Root's pages, depth 30 | 0.73 | 0.28 | 0.89 | 0.32 | 1.95 |
| Root's pages, depth 1,000 | 0.90 | 0.29 | 1.23 | 0.48 | 1.97 |
| Pages edited at every level, depth 0 | 0.98 | 0.31 | 1.08 | 0.29 | 2.55 |
| Pages edited at every level, depth 30 | 0.68 | 0.29 | 0.74 | 0.30 | 1.52 |
| Pages edited at every level, depth 1,000 | 0.77 | 0.30 | 0.85 | 0.32 | 2.02 |
| A page that 50,000 siblings wrote | 1.47 | 0.31 | 1.52 | 0.31 | 1.23 |
| A million commits, oldest fork | 0.75 | 0.31 | 0.76 | 0.28 | 2.02 |
| A million commits, newest fork | 0.61 | 0.30 | 0.65 | 0.29 | 1.02 |
| A million commits, random position | 0.74 | 0.32 | 0.78 | 0.28 | 1.82 |
| 10,000 forks that each deleted their parent | 0.66 | 0.28 | 2.95 | 1.62 | 1.04 |

| Target | Measured | Verdict |
|---|---|---|
| p99 at depth 30 under 1 ms | At most 0.73 ms | Met |
| p99 at depth 30 within 1.2x of depth 0 | At most 1.00x | Met |
| p99 at depth 1,000 within 2x | At most 1.13x | Met |
| Disk reads do not grow with depth | At most 0.02 more than at depth 0 | Met |

The disk reads of edited pages vary between runs, probably with the timing of flushes: one run at `a48e962` **missed** that target, with 1.12 at depth 0 and 2.02 at
depths 30 and 1,000. [The journal](../decisions/version-lookup.md#disk-reads-of-edited-pages-differ-between-depths) has the attempts to level them.
In one run at `b5ee99a`, on a shared VM, the cold p99 at depth 30 was **1.3 to 1.5 ms**.

The walk makes the same disk reads as the default lookup, so it costs only CPU time. That is small at depth 30, and
makes a read 4 to 6 times slower at depth 10,000.

## page-reads

Two runs, at `3613a90` and `cf4be6e`, on different VMs of the same type.

| Pages | Per storage core-second | Target | Per second | p99 with 256 in flight |
|---|---|---|---|---|
| Cached | 128,000 and 103,000 | 100,000 | 328,000 and 267,000 | 1.6 and 2.2 ms |
| From disk | 25,300 and **21,100** | 25,000: **missed** in the later run | 121,000 and 105,000 | 3.9 and 4.9 ms |

Whether the code or the VM caused the difference is not known.

## churn

One run at `234c770`. The seven days commit 1,562 MB, and the last three days are retained. The run without GC shared the machine with `branch-jobs`.

| Figure | With GC | Without GC | Target |
|---|---|---|---|
| Storage disk use after days 4, 5, 6 and 7 | 954, 1,156, 1,104, 1,613 MB | 1,046, 1,483, 1,506, 1,726 MB | Level |
| Peak, over the fully compacted 950 MB | **1.70x** | 2.04x | 1.5x: **missed** |
| Write amplification | 4.3 | 4.4 | |
| Versions stored and needed, after retention ends | 195,734 and 195,734 | | Equal |

Two samples exceeded the target. Each was about 350 MB above the one before it, which suggests the output of running merges.
The log nodes peaked at 206 MB. GC can free history only from day 4, so the run shows about one cycle of growth and collection.

## restart

Three restarts in one run, at `3613a90`, with 40,000 tenants and 1 million branches: serving after 2.9, 3.2 and 3.0 s. The
target is 5 s.

## noisy-neighbor

One run of `--phase-seconds 15 --calibration-seconds 4`, with the [thread classes](../../docs/operations/isolation.md#thread-classes) on top of `917aab65`. All nodes share one disk. Latencies are the quiet tenants' p99 in
milliseconds. No quiet request failed.

| Phase | Page read | Worst tenant | Page request | Noisy tenant's use of its quota |
|---|---|---|---|---|
| `none` | **6.4** | 19.8 | 8.4 | |
| `branch-storm` | 2.0 | 7.8 | 11 | 100% |
| `scan-flood` | 1.7 | 8.4 | 7.3 | 99% |
| `runaway-queries` | 1.1 | 4.2 | 4.0 | 100% |
| `bulk-load` | 4.2 | 10 | 13 | 95% |
| `all` | 4.7 | 13 | 19 | Forks 103%, scans 100%, CPU 100%, writes 49% |
| `drain` | 1.6 | 12 | 7.2 | |
| `many-tenants` | 4.5 | 13 | 18 | |
| `overload` | 4.7 | 13 | 14 | |

Bold figures miss their [target](../../docs/reference/benchmarks.md#noisy-neighbor). Each of the 2,000 tenants makes 39 reads in a phase. Phases of the default 40 s have not been run since
`d95cb3f9`, whose threads had one class. There, the p99 page read reached 86 ms in `many-tenants`, and `overload` completed 50% to 146% of that phase's work (target: 80%).
In a control run of an older build with
`--no-isolation --phase-seconds 10`, the p99 page read was 300 ms in `scan-flood` and 267 ms in `all`, and `many-tenants` timed out.

### A long load on separate machines

One run each of `--url ... --phases none,bulk-load,drain --phase-seconds 45 --quiet-read-rate 1000 --quiet-sql-rate 50 --quiet-rows 64
--load-megabytes 20000 --complete-load --quota-fraction 4`, so no quota slowed the loader. Each cluster had 10 storage VMs of 2 cores,
3 log VMs of 6 and 2 query VMs of 4, joined by tunnels with round trips of about 3 ms. The build preceded the last two changes to the
pacing of bulk work. One tenant loaded only 23 to 27 MB/s there, so the load was 20 GB. No request failed.

| Storage disks | Page read p99: no load, load, drain | Worst tenant under load | Page request p99: no load, load, drain |
|---|---|---|---|
| Not capped | 7.4, 10.3, 7.5 ms | 19 ms | 42, 63, 20 ms |
| 125 MiB/s and 3,000 IOPS | 9.1, 11.8, 8.8 ms | **38 ms** | 29, 41, 24 ms |

## failover

One run of `--rate 400` on the standard data set, at `234c770`. Every fault met its targets, and none of 90,184 jobs failed. The phase without a fault, which follows the load, missed one.

| Fault | Worst second's p99 page read | Worst second's p99 commit | Longest commit gap | Target |
|---|---|---|---|---|
| None | 10 ms | **37 ms** | 50 ms | Page reads and commits under 20 ms |
| Storage node killed, paused | 7.5, 3 ms | 12, 17 ms | 21, 31 ms | Page reads under 20 ms |
| Log leader killed, paused | 5, 7.5 ms | 755, 622 ms | 826, 621 ms | Commits resume within 1 s |
| Controller killed, paused | 2, 2 ms | 8, 11 ms | 28, 23 ms | No effect |
| Storage node lost for good | 7.5 ms | 21 ms | 29 ms | Page reads under 20 ms |

The node was declared lost after 13.1 s. Its 397 segments (4.1 GB) had three replicas again 14.2 s later.

## sql

At `c4a11f7e`, one tenant [loaded 1 GB](sqlite-job-with-sender-pacing.md#the-load) through `pagefork up` in ten transactions at **166, 207 and 187 MB/s** (target: 250). The nodes together wrote 3.25 bytes to disk for each byte.

The table is from one run at `973fd17`.

| Figure | Pagefork | Local file | Target |
|---|---|---|---|
| Load | **113 MB/s** | 150 MB/s | 250 MB/s: **missed** |
| Cold scan | **487 MB/s** | 2,816 MB/s | 500 MB/s: **missed** |
| Warm read inside one join | 1.7 µs | 1.9 µs | Within 1.2x |
| Warm read as one statement of a batch | **7.9 µs** | 2.1 µs | Within 1.2x: **missed**. Only Pagefork's figure includes HTTP and JSON |
| One read in its own request, p50 | 0.58 ms | 0.01 ms | |
| One-row commit, p50 | **1.52 ms** | 0.19 ms | Within 1.3x of a bare append, which took 0.99 ms: **missed** |

On a shared VM of 8 cores, [the scan and the commit were slower](untuned-inputs.md#the-other-benchmarks) than in 0.1.0.

## PostgreSQL

PostgreSQL 15. Except at `0ec5a103` and `67144495`, these are builds without link-time optimization. [Benchmarks](../../docs/reference/benchmarks.md#on-postgresql) has the method, and
[the journal](postgres-benchmarks.md) the profiles. **Most PostgreSQL targets are missed.**

### The branch job

Three runs at `ef297d65`, with link-time optimization, of `--engine postgres --postgres-version 15 --data-megabytes 2000 --trial-rates 160 --trial-duration 21 --rate 200 --warm-up 10 --duration 25
--follow-urls --seed 9173`. The tenants, depth and lifetimes are the standard ones, but the data is a quarter and the run is far shorter. The VM's 32 CPUs waited 4 to 6 s for their host in each run.
A query node's cache has a quarter of `--data-megabytes`. It holds PostgreSQL's pages compressed, so it can have more than a quarter of them.

| Offered jobs per second (target: 300) | 160 | 200 |
|---|---|---|
| p99 first row, ms (limit: 250) | 83, 82, 88 | 144, 174, 150 |
| p99 commit, ms (limit: 20) | 15, 15, 16 | **28, 38, 32** |
| p99 page read, at most, ms (limit: 20) | 5, 5, 5 | 7.5, 10, 10 |

The limits hold at 160 jobs/s. No job failed or was refused. At 200, a core-second completed 8.8 to 9.1 jobs (target: 12), the median first row took 44 to 51 ms (target: 30), and 3,200 live forks took 41 GB.
A job then cost 49 to 52 ms of CPU in PostgreSQL, 37 to 38 on query nodes, 12 to 13 on storage nodes and 11 on log nodes. The nodes ran as root, with cgroups.
[The journal](postgres-job-with-standard-lifetimes.md) has the stages of typical and slow requests.

At `3e9d85e`, with the smaller data set below, `--backend template` saturated at 6.9 jobs/s, with a median first row of 464 ms. Once a template is copied, it is faster: its median read took 0.6 ms, and its median commit 1.2 ms.

### Beside Neon

These ran on a machine of the same kind that **other work kept busy**, at `6925f7a`, so compare only within a row. The flags are
`--engine postgres --tenants 10 --data-megabytes 300 --lifetime-scale 0.3 --warm-up 5 --duration 15`, with three seeds. At `--rate 3` both systems ran at once. The saturated runs alternated, on 16 cores with 32 active jobs, and neither system kept the limits.

| Figure | Pagefork | Neon | Ratio of medians | Target |
|---|---|---|---|---|
| Saturated: jobs per second | 41.8, 40.8, 48.4 | 16.5, 10.7, 16.1 | 2.6 | 5: **missed** |
| Saturated: jobs per core-second | 3.8, 3.8, 3.9 | 1.1, 0.9, 1.1 | 3.6 | |
| Saturated: memory in GB | 8.6, 8.4, 8.9 | 9.0, 7.5, 9.5 | 1.0 | |
| `--rate 3`: first row, p50 in ms | 139, 125, 157 | 308, 285, 298 | 0.47 | 0.33: **missed** |
| `--rate 3`: first row, p99 in ms | 764, 347, 458 | 1,298, 365, 455 | 1.0 | |
| `--rate 3`: read, p50 in ms | 6.5, 4.5, 5.2 | 5.3, 4.1, 4.5 | 1.2: Neon wins | |
| `--rate 3`: commit, p50 in ms | 14.5, 7.7, 9.9 | 12.3, 8.5, 8.9 | 1.1: Neon wins | |

Neon was revision `6a35a3e9f149`, with its PostgreSQL 15.9 and extension of November 2024: one pageserver with buffered I/O, three safekeepers with
fsync, and no proxy, TLS or authentication. A small program that is not in this repository answered the REST calls and started the computes; its
6 to 13 CPU-seconds in each whole run are counted. Parents had image layers, and their computes ran throughout.

### pgbench

Three runs of `bench sql --engine postgres --scale 20 --run-seconds 2 --rounds 1` on an idle VM of 32 cores, with the relay of `2467a42f`: medians of transactions
per second and, in parentheses, per core-second. The targets are the goals; the first step for writes is 50%.

| Script, clients | Pagefork | Local | Share | Target | [Pinned fork](../../docs/guide/pinned-forks.md) | Before that relay |
|---|---|---|---|---|---|---|
| `tpcb-like`, 1 | 411 (121) | 820 (1,544) | **50%** | 60% | 410, 50% | 222 (138) |
| `tpcb-like`, 16 | 2,355 (306) | 6,783 (1,238) | **35%** | 60% | 2,882, 42% | 1,942 (342) |
| `simple-update`, 1 | 430 (119) | 985 (2,006) | **44%** | 60% | 480, 49% | 289 (179) |
| `simple-update`, 16 | 3,516 (454) | 10,551 (2,069) | **33%** | 60% | 4,108, 39% | 3,103 (539) |
| `select-only`, 1 | 4,312 (1,175) | 6,528 (11,535) | 66% | 50%; pinned 80% | 5,602, 86% | 2,307 (1,404) |
| `select-only`, 16 | 26,967 (3,346) | 94,644 (13,576) | **28%** | 50%; pinned 80% | 52,017, **55%** | 25,392 (3,908) |

One run at `0ec5a103` measured the load and the scans:

| Measure | Pagefork | Local | Share |
|---|---|---|---|
| Load, MB/s | 76 | 139 | 55% |
| First scan of a fork, million rows/s | 5.0 | 20 | 25% |
| Repeated scan, million rows/s | 19 | 21 | 93% |

Pagefork's figures include its proxy, its [polling](../decisions/postgres-relay.md) and, except on the pinned fork, a check with the log that the node still owns the branch.
At `545ab65c`, an import took 2.4 times as long as a local `pg_restore`.

The current [data path](../decisions/postgres-data-path.md#the-gain-of-each-change) has not run beside Neon. At `6925f7a`, on a busy machine,
[Neon won every row but the repeated scan](batching-and-zygotes.md#pgbench), and Pagefork wrote **0.47 to 0.67** times as many transactions per core-second (target: 2).

### Test suites

Three runs of [`bench test-suite`](../../docs/reference/benchmarks.md#test-suite) with three workers, on the same VM and build as `pgbench`. Times are in seconds, and the ratios compare medians.

| Suite | Local | Pinned forks | Ratio (target: 1.2) | Other forks | Ratio (target: 1.5) |
|---|---|---|---|---|---|
| Django, 2,152 tests | 13.6, 14.0, 15.4 | 14.7, 13.8, 15.4 | 1.04 | 16.2, 16.2, 14.9 | 1.16 |
| SQLAlchemy, 1,021 tests | 16.5, 15.5, 13.5 | 19.4, 18.0, 15.9 | 1.16 | Not finished, 21.0, 17.6 | 1.30 and 1.35 |

The time limit of the script around the benchmark ended one SQLAlchemy run, so its last ratios compare single runs.

### Beside other tenants

One run of `noisy-neighbor --noisy-engine postgres --quiet-tenants 500 --phase-seconds 10 --calibration-seconds 4 --connections 16 --load-megabytes 500
--scan-megabytes 300`, on the idle machine. No quiet request failed. The build is that of the [SQLite run](#noisy-neighbor), and the server is PostgreSQL 15.

| Phase | Quiet p99 page read, ms (target: 5, or 20 in the last two) | Worst tenant (20) | Page request | Noisy tenant's use of its quota |
|---|---|---|---|---|
| `none` | 3.8 | 7.7 | 7.6 | |
| `branch-storm` | **30** | **49** | **34** | 85% |
| `scan-flood` | 3.0 | 7.7 | 11 | 101% |
| `runaway-queries` | 1.6 | 6.1 | 4.5 | 97% |
| `bulk-load` | 3.6 | 6.0 | 6.4 | 100% |
| `all` | **6.6** | 9.8 | 14 | 85%, 100%, 101% and 101% |
| `drain` | 2.8 | 5.6 | 9.8 | |
| `many-tenants` | 8.3 | 12 | 19.8 | |
| `overload` | 4.5 | 11 | 12 | |

In the last two phases, the busy tenants' scans used 11% and 0% of their read quotas. Each tenant's 15 MB may have been cached, which was not checked.

In one run of `churn --tenants 4 --postgres-tenants 2`, with a development build on the busy machine, no unneeded version remained. Disk use peaked at
**1.92** times the compacted size (target: 1.5), at 2.8 GB against 3.7 GB without GC. A run of 14 days levelled off between 2.1 and 3.6 GB.

## Large clusters

Simulated, with `cargo test --test large_cluster -- --include-ignored --nocapture`: three controllers, 15% log nodes, 45%
storage nodes and query nodes for the rest, in three failure domains. Packets take up to 2 ms, and the first connection to a peer up to
4 s. Two tenants per node each commit and read once a second. Times are virtual and exclude CPU time. Each count is the
highest in its role, in the order controller, log, storage, query.

| Nodes | Connections under load | Socket writes a second, idle | First start until all serve, and until balanced |
|---|---|---|---|
| 30 | 43, 56, 21, 20 | 99, 94, 11, 3 | 3.9 s, 7.9 s |
| 100 | 124, 151, 47, 39 | 175, 113, 22, 4 | 4.1 s, 12 s |
| 300 | 354, 264, 66, 48 | 263, 167, 22, 5 | 4.3 s, 22 s |
| 1,000 | 1,159, 285, 72, 53 | 361, 173, 22, 5 | 5.0 s, 45 s |

After a power loss of all nodes, each size was healthy within 1 s; its links had not been silent for long.

Real processes, in the development profile, on loopback while other jobs kept the load average near 80. One run each:

| Cluster | Measure | Controller | Log | Storage | Query |
|---|---|---|---|---|---|
| 300 nodes in the same proportions, 2,000 tenants | Idle CPU, highest | 5.0% of a core | 3.3% | 0.9% | 0.3% |
| | Sockets, highest | 360 | 293 | 61 | 76 |
| 11 nodes with the data of `bench restart`: 40,000 tenants, 1 million branches | Idle CPU from 150 s after a start, highest | 1.5% | 4.7% | 2.4% | 0.2% |
| | Resident memory | 121 MiB | 613 MiB | 236 MiB | 47 MiB |

The 300 processes were healthy 6.6 s after their first start (2.8 s in a second run), and 1.0 s after all were killed and
started again. Draining 14 storage nodes of 675 small replicas took 5.2 s. With 40,000 tenants, storage nodes used 4% to 15% of a
core during the first 150 s.

## Web console

`node console/tests/measure.js branches|tenants COUNT [40 50]` against `pagefork up`, built without link-time optimization, in
headless Chromium 156. The machine was busy, with a load average near 80. Each tree has a chain of depth 1,000. Figures are
the median and the worst of five runs, in ms. Chromium emulated the remote link: 40 ms of latency and 50 Mbit/s.

| List | First rows | Complete | Search | First rows, remote | Complete, remote |
|---|---|---|---|---|---|
| 50,000 branches | 52, 92 | 453, 486 | 27, 30 | 98, 146 | 900, 966 |
| 150,000 branches | 47, 79 | 1,347, 1,439 | 55, 82 | 104, 118 | 2,563, 2,700 |
| 40,000 tenants | 30, 48 | 181, 209 | 21, 22 | 73, 110 | 576, 614 |

A jump to the last row took at most 28 ms. At 150,000 branches, building the tree blocks the page for up to 277 ms. A page of
5,000 branches costs the query node 9 ms of CPU.

## Continuous archive

One run of each case, with a release build without LTO. The ten nodes, the follower, the location and the clients shared 8 cores of a busy machine.

**The loss of a site.** `backup follow` wrote to an encrypted bucket of SeaweedFS on loopback, for 4,000 idle tenants, and 100 SQLite and 4 PostgreSQL tenants with 620 commits a second.
Every process was then killed, and the disks were erased. Other work stole 6.5 s of the machine's CPU time during the 20 to 25 s of load.

| | Result |
|---|---|
| First backup | 15 s |
| Time between points | 5 s |
| The follower under load | 0.07 cores, and 168 MB at its peak |
| Lost commits | 1.2 to 2.3 s on SQLite, and 1.5 to 2.4 s on PostgreSQL. The target is 10 s |
| `restore --keep-tokens` | 29 s. Each of the 4,104 tenants then accepted its old token |

**40,000 tenants,** of which 300 write, to a directory. Each row lasted 20 s, and had about 1 s of stolen time.

| | Commits per second | Their p99 | The follower's cores | Time between points |
|---|---|---|---|---|
| Before the follower | 967 | 321 ms | | |
| While it checks its previous copies | 894 | 492 ms | 1.07 | 4.8 to 7.0 s |
| Afterwards | 950 | 462 ms | 0.25 | 5.0 to 5.1 s |
| After it was stopped | 877 | 390 ms | | |

With 40,000 tenants on cores that other programs overloaded about sixfold, points were up to 11 s apart, which **misses** the target, and
[writes failed too](../decisions/continuous-archive.md#40000-tenants-on-overloaded-cores). A restore of 40,000 tenants, and the archive of a large database, are unmeasured.

## Import, export, backup and restore

One run each of `transfer --data-megabytes 10000` and `backup --data-megabytes 10000` (to a directory), at `eb1d931`. The 1 MB times are
from a busy machine, and those of backups from a development build. The target is 100 MB/s.

| Command | 10 GB | Its peak memory | 1 MB |
|---|---|---|---|
| `import` | 147 MB/s | 41 MB | 42 ms |
| `export --raw` | 195 MB/s | 33 MB | 28 ms |
| First `backup create` | 1,021 MB/s | 261 MB | 80 ms |
| Second `backup create`, after 101 pages changed | 1.0 s and 544 kB | 101 MB | 50 ms |
| `backup restore`, with its read-back | 272 MB/s | 182 MB | 80 ms |

The default `export` also vacuums its copy. In three runs on a busy machine, to a tmpfs, it took 3.9 to 5.3 s and 104 MB of memory for 490 MB, where `--raw` took
1.7 to 2.0 s. Two of those runs **miss** the target. For 1 MB it took 62 to 106 ms, and `--raw` 65 ms.

The backup and restore figures predate [digests](../../docs/operations/backup.md#verification). On a busy machine, those raised a first backup of 500 MB from 2.4–3.0 s to 3.2–4.0 s.
On the same machine, a `backup create` of 40,000 unchanged tenants to a tmpfs took 1.0 to 1.2 s, with a `--verify-interval` under which almost none was due. By default, it
also downloads and verifies the whole previous backup, which the second backup above did not. For 500 MB in a directory, that took 0.38 to 0.45 s in three runs at `d95cb3f9`.
At 1 MB, the process's start and its round trips keep the rates at 12 to 36 MB/s, which **misses** the target. A SQL dump imports at about
21 MB/s, which is the speed of running its statements. Backup rates count pages; the backup is 58% of their size. Another tenant's p99 read and
commit took 2.5 and 17 ms during the backup, and 4.2 and **47 ms** during the restore.

## CI workflow

One run each of `scripts/time-workflow.sh ENGINE MEGABYTES` at `0ec5a103`. Times include the command's start. In one run at `09121613` on a busy machine, a diff of 100 changed rows took 0.24 s for 30 MB of SQLite and 0.23 s for 300 MB. PostgreSQL reads both databases, and took 0.6 and 3.7 s.

| Command | SQLite, 1 MB | SQLite, 10 GB | PostgreSQL, 1 MB |
|---|---|---|---|
| Two nested `branch run` | 43 ms | 46 ms | 47 ms |
| `token list` | 16 ms | 14 ms | 13 ms |
| `branch diff --schema-only` | 17 ms | 20 ms | Not measured |
| `sql`, for the first 100 rows | 18 ms | 21 ms | 20 ms |
| `branch reset` | 16 ms | 18 ms | 20 ms |
| `branch create --schema-only` | 43 ms | 44 ms | 663 ms |
| `branch create --detach` | 69 ms | 125 s | 600 ms |
| `tenant create --template` | 72 ms | 122 s | 636 ms |
| `count(*)` on the detached branch | 17 ms | 11 s | 100 ms |

## Not measured

`branch-jobs --profile peak` at 500 jobs/s on one machine, and backups to S3.
