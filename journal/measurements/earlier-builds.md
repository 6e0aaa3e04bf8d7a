# The figures of earlier builds

[Performance](../../docs/reference/performance.md) has the figures of 0.2.0, which replaced these.
Each figure is from `cargo run --release -- bench NAME` with default flags, unless the flags are given.
[Benchmarks](../../docs/reference/benchmarks.md) defines the workloads. Every answer was checked against a model, and none was wrong.
The newest figures are at `0ec5a103`. Those at commits before `973fd17` predate some or all of the correctness fixes that
[cost the branch job 7% of its jobs per core-second](cost-of-correctness-fixes.md#at-1500-jobs-a-second).

The machine is an otherwise idle VM: 32 AMD EPYC vCPUs, 125 GiB, Linux 6.18, and ext4 on one virtual disk whose
`fdatasync` takes 0.2 ms. It runs every node and the load generator, so no figure includes a network's latency.

## branch-jobs

The targets are 5,000 jobs/s and 200 per core-second. **Both are missed.** Three replicas, fsync, authentication, quotas (at their maximum),
fair scheduling, flush, compaction, GC and TLS between nodes are on.

### The standard data set

Three runs of `--rate 1500 --warm-up 15 --duration 30 --lifetime-scale 0.2` at `0ec5a103`. They begin soon after the load, and no GC ran in the measured time.

| Figure | Run 1 | Run 2 | Run 3 | Limit |
|---|---|---|---|---|
| Verified jobs per second | 1,500 | 1,503 | 1,501 | |
| Jobs per core-second | 82.6 | 84.0 | 81.6 | |
| p99 first row, ms | **31** | **44** | **34** | 20 |
| p99 commit, ms | **25** | **34** | **28** | 20 |
| p99 page read, at most, ms | 7.5 | 7.5 | 5 | 20 |
| Failed or refused jobs, of 45,209 | 0 | 0 | 0 | 0.1% |
| CPU per job: query, log, storage, ms | 8.8, 1.2, 2.1 | 8.7, 1.2, 2.0 | 8.9, 1.3, 2.0 | |
| Peak memory of all nodes, GiB | 13.3 | 13.1 | 12.9 | 16 |
| Time for which the VM's CPUs waited for their host, s | 17 | 8 | 16 | |

**At 1,500 jobs/s, no run kept the limits.** The first warm-up had 1,552 refused jobs. [An earlier commit on the same VM](batching-and-zygotes.md) had 2% fewer jobs per core-second, and kept the limits in one run of three.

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

100 machines, with one core each except five log nodes of four, ran the standard data set once, in a build without link-time or profile-guided optimization.
The target of 2,000 jobs/s, within 150 ms for first rows and commits and 20 ms for page reads, is **missed**. No rate kept those limits, and [the query machines' CPU](scale-out.md) bounds the rate.

| Offered jobs per second | Seconds | Failed or refused | p99 first row | p99 commit | p99 page read |
|---|---|---|---|---|---|
| 50, with cold caches | 30 | 0 | 156 ms | 78 ms | 20 ms |
| 750 | 180 | 0 | 188 ms | 128 ms | 50 ms |
| 1,400 | 30 | 0.02% | 417 ms | 305 ms | 500 ms |
| 2,000 | 30 | 9% | 3.2 s | 2.9 s | 500 ms |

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

The best rate of one SQLite branch with a p99 under 20 ms, in three runs with `--duration 2` at `4e11600`. The target is 10,000 commits/s.

| Commits/s | One query node | Two query nodes |
|---|---|---|
| HTTP | 20,693 to 21,676 | 18,178 to 21,404 |
| WebSocket | 16,946 to 18,144 | **4,964 to 5,489**: the nodes alternate with the branch's lock |

A single client, or transactions that span several requests, reach under 1,000 commits/s.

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

## restart

Three restarts in one run, at `3613a90`, with 40,000 tenants and 1 million branches: serving after 2.9, 3.2 and 3.0 s. The
target is 5 s.

## noisy-neighbor

One run of `--seed 6` at `234c770`. All nodes share one disk. Latencies are the quiet tenants' p99 in milliseconds. No quiet request failed.

| Phase | Page read | Worst tenant | Page request | Noisy tenant's use of its quota |
|---|---|---|---|---|
| `none` | 4.1 | 16 | 5.9 | |
| `branch-storm` | 2.2 | 8.7 | 9.1 | 100% of 20,000 forks/s |
| `scan-flood` | 3.4 | 6.1 | 5.2 | 97% of 66,000 pages/s |
| `runaway-queries` | 1.3 | 4.6 | 4.5 | 100% of 3 cores |
| `bulk-load` | **5.1** | 10 | 9.3 | 100% of 35 MB/s |
| `all` | **7.2** | 18 | **21.5** | Forks 100%, scans 69%, CPU 100%, writes 68% |
| `drain` | 4.7 | **20.2** | 6.5 | |
| `many-tenants` | 6.5 | 16 | 19 | |
| `overload` | 7.9 | **28** | **22** | |

Bold figures miss their [target](../../docs/reference/benchmarks.md#noisy-neighbor). The quiet tenants' page reads together keep the promised 20 ms in every phase, but **those of the worst of the 2,000 do not.**
Its p99 is the second slowest of its 104 reads, and reached 34 ms in [three runs at `026f887`](cost-of-correctness-fixes.md#noisy-neighbor-at-026f887).

Of the busy tenants' requests, none failed in `many-tenants` and 5 in `overload`, which completed 90% of the work of `many-tenants` (target: 80%). In `overload`, log, query and storage
nodes peaked at 81%, 55% and 54% of their memory budgets. In a control run of an older build with
`--no-isolation --phase-seconds 10`, the p99 page read was 300 ms in `scan-flood` and 267 ms in `all`, and `many-tenants` timed out.

### A long load on separate machines

One run each of `--url ... --phases none,bulk-load,drain --phase-seconds 45 --quiet-read-rate 1000 --quiet-sql-rate 50 --quiet-rows 64
--load-megabytes 20000 --complete-load --quota-fraction 4`, so no quota slowed the loader. Each cluster had 10 storage VMs of 2 cores,
3 log VMs of 6 and 2 query VMs of 4, joined by tunnels with round trips of about 3 ms. The build preceded the last two changes to the
pacing of bulk work. One tenant loaded only 23 to 27 MB/s there, so the load was 20 GB; **50 GB was not run**. No request failed.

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

One run at `973fd17`.

| Figure | Pagefork | Local file | Target |
|---|---|---|---|
| Load | 113 MB/s | 150 MB/s | 100 MB/s |
| Cold scan | **487 MB/s** | 2,816 MB/s | 500 MB/s: **missed** |
| Warm read inside one join | 1.7 µs | 1.9 µs | Within 1.2x |
| Warm read as one statement of a batch | **7.9 µs** | 2.1 µs | Within 1.2x: **missed**. Only Pagefork's figure includes HTTP and JSON |
| One read in its own request, p50 | 0.58 ms | 0.01 ms | |
| One-row commit, p50 | **1.52 ms** | 0.19 ms | Within 1.3x of a bare append, which took 0.99 ms: **missed** |

On a shared VM of 8 cores, [the scan and the commit were slower](untuned-inputs.md#the-other-benchmarks) than in 0.1.0.

## PostgreSQL

PostgreSQL 15. Except at `0ec5a103`, these are builds without link-time optimization. [Benchmarks](../../docs/reference/benchmarks.md#postgresql) has the method, and
[the journal](postgres-benchmarks.md) the profiles. **Every PostgreSQL target is missed.**

### The branch job

One run each at `0ec5a103` of `--engine postgres --tenants 10 --data-megabytes 300 --lifetime-scale 0.3 --warm-up 5 --duration 15`.
That is far smaller than the standard data set.

| Figure | `--rate 60` | `--rate 120` | `--rate 200` |
|---|---|---|---|
| Verified jobs per second (target: 300) | 57 | 118 | 98 |
| Jobs per core-second (target: 12) | 5.2 | 5.9 | 4.0 |
| First row, p50 and p99 in ms (target: 30; limit: 250) | 77, 106 | 141, **402** | 3,865, **9,511** |
| Commit, p50 and p99 in ms (limit: 20) | 4.3, 15 | 7.1, **36** | 38, **692** |
| p99 page read, at most, ms (limit: 20) | 5 | 7.5 | **50** |
| Read, p50 in ms | 2.3 | 4.0 | 22 |
| Failed or refused jobs | 0 of 871 | 0 of 1,813 | **1,200** of 2,992 |
| Cores: instances, query, log, storage | 4.5, 4.2, 1.4, 1.0 | 9.6, 7.3, 1.7, 1.5 | 13.5, 8.1, 1.2, 1.4 |
| Memory of the nodes and of the instances, GB | 3.4, 10.6 | 4.0, 15.7 | 5.0, 24.7 |

The limits hold at 60 jobs/s and not at 120. At 200, throughput fell: 922 jobs were refused, and **278 others failed**. The two errors that were kept found no branch at the final read,
probably because its TTL of 18 s had passed.

At `3e9d85e`, `--backend template` saturated at 6.9 jobs/s, with a median first row of 464 ms. Once a template is copied, it is faster: its median read took 0.6 ms, and its median commit 1.2 ms.

### pgbench

One run of `bench sql --engine postgres --scale 20 --run-seconds 2` at `0ec5a103`: medians of three alternating rounds, with transactions per second and, in parentheses, per core-second.

| Script, clients | Pagefork | Local | Share | Target |
|---|---|---|---|---|
| `tpcb-like`, 1 | 250 (155) | 803 (1,549) | **31%** | 60% |
| `tpcb-like`, 16 | 2,297 (388) | 7,397 (1,382) | **31%** | 60% |
| `simple-update`, 1 | 340 (213) | 1,100 (2,175) | **31%** | 60% |
| `simple-update`, 16 | 3,440 (601) | 10,862 (2,048) | **32%** | 60% |
| `select-only`, 1 | 2,834 (1,754) | 6,515 (11,008) | **43%** | 50% |
| `select-only`, 16 | 28,246 (4,435) | 97,202 (13,265) | **29%** | 50% |
| Load, MB/s (one run) | 76 | 139 | 55% | |
| First scan of a fork, million rows/s (one run) | 5.0 | 20 | 25% | |
| Repeated scan, million rows/s (one run) | 19 | 21 | 93% | |

Pagefork's figures include its proxy and a check with the log, for each statement, that the node still owns the branch.
At `545ab65c`, an import took 2.4 times as long as a local `pg_restore`.

The current [data path](../decisions/postgres-data-path.md#the-gain-of-each-change) has not run beside Neon. At `6925f7a`, on a busy machine,
[Neon won every row but the repeated scan](batching-and-zygotes.md#pgbench), and Pagefork wrote **0.47 to 0.67** times as many transactions per core-second (target: 2).
