# What the correctness fixes cost the branch job

## At 500 jobs a second

`pagefork bench branch-jobs --rate 500 --duration 60` ran on the standard data, alternately for two release builds without profile-guided
optimization, on an otherwise idle machine with 32 AMD EPYC cores.

| Commit | Jobs per core-second | First row p99 (ms) | Commit p99 (ms) |
|---|---|---|---|
| 35b8736 | 54.6, 56.1, 56.3 | 9.8, 8.7, 9.0 | 8.4, 7.8, 8.2 |
| cdd092a | 53.9, 57.5, 56.5 | 9.5, 12.6, 9.2 | 8.3, 9.2, 8.0 |

Each run had 30,182 jobs, with no wrong answer and no failed or refused job. The difference is smaller than either commit's spread.
The runs lasted one retention window instead of three, and the highest rate was not measured. Each `bug-*.md` names its own fix's costs.

The later fixes were measured in the same way. A time limit interrupted the third run of f5d88b0.

| Commit | Jobs per core-second | First row p99 (ms) | Commit p99 (ms) |
|---|---|---|---|
| c30446d | 57.3, 52.3, 55.8 | 9.0, 11.9, 11.3 | 8.0, 10.1, 8.9 |
| f5d88b0 | 54.1, 53.7 | 9.3, 9.1 | 8.2, 8.1 |

No job was wrong, failed or refused. The host was busier during the last two runs of c30446d, so a cost of a few percent is possible.

## At 1,500 jobs a second

`pagefork bench branch-jobs --rate 1500 --warm-up 15 --duration 30 --lifetime-scale 0.2` ran on the standard data, three times for each commit in turn. Both were built with
`cargo build --release --locked`, and their load generators have the same source. The VM was otherwise idle: 32 AMD EPYC vCPUs, 125 GiB, Linux 6.18, ext4.

| Figure | 35b8736 | 973fd17 | Ratio of medians |
|---|---|---|---|
| Verified jobs per second | 1,503, 1,502, 1,503 | 1,503, 1,502, 1,503 | 1.00 |
| Jobs per core-second | 87.0, 84.2, 86.0 | 78.2, 79.8, 81.1 | 0.93 |
| p99 first row, ms | 15.7, 21.3, 19.8 | 25.1, 39.0, 18.5 | 1.27 |
| p99 commit, ms | 12.7, 18.1, 16.4 | 21.1, 32.2, 14.9 | 1.29 |
| p99 page read, at most, ms | 3, 5, 5 | 5, 5, 5 | 1.00 |
| Query cores | 11.9, 12.2, 11.9 | 13.4, 13.6, 13.3 | 1.12 |
| Log cores | 2.01, 2.04, 2.04 | 2.13, 2.15, 2.11 | 1.04 |
| Storage cores | 3.4, 3.6, 3.5 | 3.7, 3.1, 3.1 | 0.88 |
| Query nodes' allocations per job | 1,891, 1,893, 1,891 | 2,114, 2,114, 2,114 | 1.12 |
| Log nodes' allocations per job | 406, 403, 405 | 517, 497, 501 | 1.24 |
| Peak memory, GiB | 12.8, 13.1, 13.0 | 13.2, 12.8, 12.9 | 0.99 |

Each run had 45,209 jobs, with no wrong answer and no failed or refused job. The loss of 7% in jobs per core-second exceeds both commits' spread. Nearly all of it is on the
query nodes, which send as many messages per job as before. No profile was taken, so it is not attributed to a fix.

35b8736 kept the 20 ms limits in two runs, and 973fd17 in one. The latencies' ranges overlap, so three runs do not establish their difference.

## The other benchmarks

Each ran once at 973fd17 on that VM. The earlier figures are single runs on other VMs of the same type, at commits before 35b8736, so a difference need not come from the fixes.

| Benchmark, earlier commit | Figure | Earlier | 973fd17 |
|---|---|---|---|
| `fork`, 2b353fa | Creates per second: 100 tenants, one parent | 93,000, 102,000 | 73,113, 68,766 |
| | Deletes per second, 100 tenants | 105,000 | **10,954** |
| | Create p99 in ms: 1 MB, 2 GB parent | 2.3, 2.1 | 1.5, 4.4 |
| | Delete p99 in ms: 1 MB, 2 GB parent | 1.98, 1.57 | 2.28, 2.03 |
| `fork`, b5ee99a | Bytes per idle branch and replica: memory, disk | 465, 50 | 410, 67 |
| `depth`, a48e962 | Cold p99 of the root's pages in ms: depth 0, 30, 1,000 | 0.66, 0.68, 0.73 | 0.79, 0.73, 0.90 |
| `sql`, eb1d931 | Load and cold scan, MB/s | 118, 554 | 113, 487 |
| | Median commit and bare append, ms | 1.26, 1.08 | 1.52, 0.99 |
| `sql --engine postgres --scale 20`, 3a634ce | `tpcb-like`, 16 clients: per second, per core-second | 1,340, 355 | 1,566, 316 |
| | `simple-update`, 16 clients | 1,995, 513 | 2,235, 443 |

On a busy machine, 35b8736 deleted 115,000 branches a second and 36f315e 9,600. The latter's profile is mostly ext4's allocation of inodes and lock contention,
which matches [the file for each deletion's audit event](../bugs/access/audit-log-misses-deletion.md). The slower commit predates the fixes: with `sql --data-megabytes 500`, one run each of 770d83c and 0.1.0
took 1.5 times a bare append to commit. They loaded 115 and 109 MB/s, and scanned 527 and 436 MB/s.

## noisy-neighbor at 026f887

[The table of earlier figures](earlier-figures.md#noisy-neighbor) has a later run.

Three runs at `026f887`, with `--seed 5`, `6` and `7` in that order. All nodes share one disk, and during the first run the VM's host was busy.
Latencies are the quiet tenants' p99 in milliseconds. No quiet request failed.

| Phase | Page read | Worst tenant | Page request | Noisy tenant's use of its quota |
|---|---|---|---|---|
| `none` | 4.6, 4.5, 2.8 | 12, 19, 12 | 8.8, 7.0, 5.4 | |
| `branch-storm` | 4.0, 2.8, 2.2 | 9.7, 7.3, 7.7 | 13, 11, 8.4 | 100% of 19,900 to 21,900 forks/s |
| `scan-flood` | 4.7, 4.6, 4.0 | 8.5, 9.9, 8.7 | 7.1, 6.5, 6.0 | 100% to 103% of 41,000 to 66,000 pages/s |
| `runaway-queries` | 1.6, 1.3, 1.2 | 5.3, 4.4, 4.4 | 5.0, 4.7, 4.1 | 100% of 3 cores |
| `bulk-load` | **5.9**, **5.2**, 5.0 | 13, 13, 12 | 16, 11, 11 | **68%**, 86% and 93% of 42 to 44 MB/s |
| `all` | **9.8, 12.4, 9.9** | **28, 34, 21** | **30, 27**, 19.6 | Forks 91% to 100%, scans 53% to 72%, CPU 100%, writes 28% to 41% |
| `drain` | 5.0, **7.0, 7.3** | 14, 16, **23** | 7.9, 9.7, 8.8 | |
| `many-tenants` | 7.4, 6.8, 5.2 | **20.2**, 18, 16 | 19, 18, 13 | |
| `overload` | 5.9, 6.9, 6.7 | 14, **31**, 19 | 16, 18, 15 | |

Bold figures miss their [target](../../docs/reference/benchmarks.md#noisy-neighbor). The quiet tenants together keep the promised 20 ms in every phase, but **the worst of the 2,000 does not.**
Its p99 is the second slowest of its 104 reads.

That build also [queued large statements](../bugs/sqlite/overload-fails-started-statements.md) while SQL memory was short, which 973fd17 does not. In a run of `f17472a`, which did not either,
10,399 requests of busy tenants failed in `overload`, and log nodes reached **123%** of their memory budget.

## Against earlier versions

Three alternating runs each of `--warm-up 15 --duration 15 --lifetime-scale 0.15` on the standard data, in plain release builds. Each version uses its own load generator,
and `770d83c` gets a higher rate. The runs begin soon after the load, and only one of the nine kept the limits. The host was busy during the first runs of the two older versions.

| Figure | `10977ad`, `--rate 700` | 0.1.0, `--rate 700` | `770d83c`, `--rate 1500` |
|---|---|---|---|
| Verified jobs per second | 391, 558, 695 | 652, 698, 697 | 1,498, 1,501, 1,502 |
| Jobs per core-second | 18.8, 24.7, 36.5 | 42.3, 40.6, 42.1 | 83.1, 88.6, 88.3 |
| p99 first row, ms | 316, 199, 23 | 239, 26, 32 | 44, 35, 19.5 |
| p99 commit, ms | 230, 177, 19 | 316, 22, 32 | 38, 30, 16 |
| Failed jobs | 4,255, 1,753, 0 | 446, 0, 0 | 0, 0, 0 |

Other entries have the gain of each change, for the [query node](../decisions/sql-threads.md), the [log](log-cost.md) and [storage](storage-read-cost.md).
