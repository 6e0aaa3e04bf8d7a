# The branch job after batching and zygotes

Batched log messages, PostgreSQL zygotes and the new PostgreSQL data path are among the changes between 0968708c and 0ec5a103. Both builds are `cargo build --release`, and ran in turn on one otherwise idle VM
with 32 AMD EPYC vCPUs and a shared host. Each used its own load generator. No answer was wrong.

## SQLite

Three runs each of `pagefork bench branch-jobs --rate 1500 --warm-up 15 --duration 30 --lifetime-scale 0.2`.

| Figure | 0968708c | 0ec5a103 |
|---|---|---|
| Verified jobs per second | 1,502, 1,503, 1,500 | 1,500, 1,503, 1,501 |
| Jobs per core-second | 81.0, 80.8, 76.6 | 82.6, 84.0, 81.6 |
| Query cores | 13.3, 13.5, 14.2 | 13.2, 13.1, 13.4 |
| Log cores | 2.09, 2.11, 2.24 | 1.82, 1.81, 1.91 |
| Storage cores | 3.11, 3.00, 3.15 | 3.08, 3.00, 3.07 |
| p50 first row, ms | 8.7, 8.4, 10.8 | 10.4, 9.9, 10.9 |
| p99 first row, ms | 47, 19.7, 73 | 31, 44, 34 |
| p50 commit, ms | 6.8, 6.5, 8.3 | 8.5, 8.1, 8.9 |
| p99 commit, ms | 44, 16, 64 | 25, 34, 28 |
| p99 page read, at most, ms | 10, 5, 15 | 7.5, 7.5, 5 |
| Refused jobs, of 45,209. No other measured job failed | 0, 0, 51 | 0, 0, 0 |
| Refused jobs of the warm-up | 46, not recorded, 51 | 1,552, 0, 0 |
| Time for which the VM's CPUs waited for their host, s | 3, 21, 7 | 17, 8, 16 |

The median of jobs per core-second rose by 2%, which is less than the range of 0968708c. The log nodes' CPU fell by 14%. The median commit is about a quarter slower; the cause was not profiled.
Only the second run of 0968708c kept the limits. At least two jobs of its warm-up found no branch at their final read.

## PostgreSQL

One run each of `pagefork bench branch-jobs --engine postgres --tenants 10 --data-megabytes 300 --lifetime-scale 0.3 --warm-up 5 --duration 15 --rate 60`, on PostgreSQL 15.20.
Both verified all 871 jobs. [The table of earlier figures](earlier-figures.md#postgresql) has the higher rates.

| Figure | 0968708c | 0ec5a103 |
|---|---|---|
| Jobs per core-second | 3.8 | 5.2 |
| First row, p50 and p99 in ms | 127, 246 | 77, 106 |
| Commit, p50 and p99 in ms (limit: 20) | 6.2, **20.5** | 4.3, 15.2 |
| Cores: instances, query, log, storage | 7.1, 5.3, 1.5, 1.1 | 4.5, 4.2, 1.4, 1.0 |
| Memory of the nodes and of the instances, GB | 3.1, 9.7 | 3.4, 10.6 |
| Time for which the VM's CPUs waited for their host, s | 4 | 2 |

## Replaced figures

The manual had these figures before 0ec5a103 was measured. They are from other VMs of the same kind.

### The SQLite branch job

Three runs of `--rate 1500 --warm-up 15 --duration 30 --lifetime-scale 0.2` at `f713c81`. They begin soon after the load.

| Figure | Run 1 | Run 2 | Run 3 | Limit |
|---|---|---|---|---|
| Verified jobs per second | 1,501 | 1,481 | 1,490 | |
| Jobs per core-second | 78.4 | 77.4 | 78.5 | |
| p99 first row, ms | **39** | **36** | **61** | 20 |
| p99 commit, ms | **29** | **26** | **45** | 20 |
| p99 page read, at most, ms | 7.5 | 7.5 | 15 | 20 |
| Refused jobs, of 45,209. No other measured job failed | 0 | **615** | **393** | 0.1% |
| CPU per job: query, log, storage, ms | 9.1, 1.4, 2.2 | 9.3, 1.5, 2.1 | 9.3, 1.5, 2.0 | |
| Peak memory of all nodes, GiB | 13.0 | 13.0 | 12.8 | 16 |

**At 1,500 jobs/s, no run kept the limits.** Neither did [an earlier commit on the same VM](../measurements/cost-of-scaling-fixes.md).

### fork

One run at `f713c81`.

| Figure | Measured | Target |
|---|---|---|
| Create p99, 1 MB and 2 GB parent | 1.9 and 1.9 ms | 2 ms |
| Create median, 2 GB over 1 MB | 0.98x | 1.2x |
| Delete p99, 1 MB and 2 GB parent | **3.3** and **2.02** ms | 2 ms |
| Creates over 100 tenants | 65,000/s | 50,000/s |
| Deletes over 100 tenants | **13,000/s** | 50,000/s |
| Creates on one parent | 62,000/s | 20,000/s |
| Memory per idle branch and replica, at 1 million | 377 B | 512 B |
| Disk per idle branch and replica, at 1 million | 67 B | 512 B |

Bold figures miss their target. The rate of deletes is [a tenth of an earlier build's](../measurements/cost-of-correctness-fixes.md#the-other-benchmarks), because a query node creates a file for each one's audit event.

### The PostgreSQL branch job

One run each at `3e9d85e` of `--engine postgres --tenants 10 --data-megabytes 300 --lifetime-scale 0.3 --warm-up 5 --duration 15`, with
`--depth 5` for Pagefork. That is far smaller than the standard data set, whose load did not finish within 330 s. A saturated run offers more than
the server accepts, with `--max-active-jobs` 64 for Pagefork and 8 for templates. No accepted job failed.

| Figure | `--rate 40` | `--rate 80` | Saturated | Template, `--rate 3` | Template, saturated |
|---|---|---|---|---|---|
| Verified jobs per second (target: 150) | 38 | 77 | 92 | 3.1 | 6.9 |
| Jobs per core-second | 3.8 | 4.5 | 5.0 | 4.6 | 4.2 |
| First row, p50 and p99 in ms (limit: 250) | 109, 159 | 164, **268** | 180, **269** | 302, **513** | 464, **950** |
| Commit, p50 and p99 in ms (limit: 20) | 5.4, 18 | 13, **52** | 17, **58** | 0.8, 3.4 | 1.2, 5.2 |
| Read, p50 in ms | 3.6 | 8.6 | 12 | 0.5 | 0.6 |
| Cores: instances, query, log, storage | 4.5, 3.2, 1.3, 1.0 | 9.3, 5.0, 1.3, 1.3 | 10.6, 5.2, 1.2, 1.2 | 0.7 in all | 1.6 in all |
| Memory of the nodes and of the instances, GB | 3.0, 4.5 | 3.1, 8.1 | 3.1, 9.5 | 0.4 in all | 0.4 in all |

The limits hold at 40 jobs/s and not at 80. Once a template is copied, its reads and commits are at least six times faster at the median.

### pgbench

`bench sql --engine postgres --scale 20`, with `--run-seconds` 2 or 3: medians of three alternating rounds, with transactions per second and, in parentheses, per
core-second. The first three columns are from the idle machine at `973fd17`, with runs of 2 s. The last three are from the busy one at `6925f7a`, which confirmed
ownership only once for each transaction and was about half again as fast at writes.

| Script, clients | Pagefork | Local | Share (target: 80%) | Busy: Pagefork | Busy: Neon | Per core-second (target: 2) |
|---|---|---|---|---|---|---|
| `tpcb-like`, 1 | 215 (135) | 853 (1,703) | **25%** | 165 (107) | 343 (230) | **0.47** |
| `tpcb-like`, 16 | 1,566 (316) | 7,755 (1,443) | **20%** | 1,106 (320) | 1,906 (481) | **0.67** |
| `simple-update`, 1 | 267 (167) | 1,061 (2,253) | **25%** | 165 (117) | 364 (201) | **0.58** |
| `simple-update`, 16 | 2,235 (443) | 11,365 (2,146) | **20%** | 1,710 (460) | 3,202 (931) | **0.49** |
| `select-only`, 1 | 2,169 (1,556) | 6,720 (11,369) | 32% | 1,553 (1,137) | 19,784 (27,017) | 0.04 |
| `select-only`, 16 | 13,139 (4,056) | 103,980 (13,684) | 13% | 9,719 (2,997) | 131,742 (21,377) | 0.14 |
| Load, MB/s (one run) | 31 | 140 | 22% | 19 | 44 | |
| First scan of a fork, million rows/s (one run) | 2.3 | 21 | 11% | 0.7 | 1.9 | |
| Repeated scan, million rows/s (one run) | 21 | 17 | 120% | 13 | 2.0 | |

Neon wins every row but the repeated scan. Pagefork's figures include its proxy and a check with the log, for each statement, that the node still owns the
branch.

That table predates the current [data path](../decisions/postgres-data-path.md#the-gain-of-each-change), which has not run beside Neon. At `545ab65c`, with scale 10 and runs of 1 s,
`tpcb-like` reaches 31% of the local server, `select-only` 41% with one client and 27% with 16, and a load 55%. An import takes 2.4 times as long as a local `pg_restore`.
