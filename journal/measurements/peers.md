# Pagefork beside Neon, template databases and file copies

The aim is twice the best peer. **The PostgreSQL branch job meets it, and `pgbench` misses it:** Neon won every row of transactions. The job's own target of 6 times Neon's rate is missed too.
Every figure is one run, and no answer was wrong.

| Work, at 59a1088b on 8 cores | Pagefork | Best peer | Ratio |
|---|---|---|---|
| PostgreSQL job, jobs/s | 44.0 | 8.8, Neon | 5.0 |
| PostgreSQL job, jobs per core-second | 8.1 | 3.7, cloned templates | 2.2 |
| `pgbench` `tpcb-like` with 16 clients, transactions/s | 1,292 | 2,519, Neon. A local server without replicas reached 4,952 | **0.51** |
| SQLite job, jobs/s | 227 | 65, reflink copies | 3.5 |
| SQLite job, jobs per core-second | 48 | 38, reflink copies | **1.2** |

## Conditions

Each run had 8 of a VM's 32 AMD EPYC vCPUs to itself, for the servers and the load generator together. **Builds and tests overloaded the other cores and shared the disk,** and the runs were spread over 50 minutes.
That hurts the copying peers most, because they wait for the disk. Stolen time is that of the 8 CPUs during the whole run. Pagefork is a release build without LTO.
A repetition on the release's commit and a quiet machine was prepared, but the release's tests needed the machine.

## The PostgreSQL job

```sh
pagefork bench branch-jobs --engine postgres --postgres-version 15 --tenants 10 --data-megabytes 300 --depth 0 \
  --lifetime-scale 0.3 --duration 20 --request-timeout 30 --max-active-jobs 16 --rate RATE
```

The data came to 495 MB, and depth 0 is the only depth that templates can have. Both favor the peers. `RATE` was 120 for Pagefork, with `--follow-urls`, 100 for clones and 40 for the others. The generator refused the excess, and no admitted job failed.

| System | Jobs/s | Per core-second | Busy cores | First row, p50; p99 (ms) | Read; commit, p50 (ms) | Memory, GB | Stolen of wall time, s |
|---|---|---|---|---|---|---|---|
| Pagefork | 44.0 | 8.1 | 5.4 | 74; 129 | 4.7; 10.6 | 6.7 | 2.7 of 62 |
| Neon | 8.8 | 1.2 | 7.2 | 831; 1,386 | 16.9; 20.6 | 2.6 | 6.7 of 89 |
| Template, `FILE_COPY` on ext4 | 2.8 | 2.3 | 1.2 | 1,624; 6,799 | 1.1; 4.3 | 0.4 | **42** of 54 |
| Template, cloned on XFS | 4.7 | 3.7 | 1.3 | 1,039; 3,025 | 3.7; 4.9 | 0.4 | 7.8 of 48 |
| Neon at `--rate 3`, not saturated | 3.4 | 1.0 | 3.3 | 259; 570 | 5.6; 6.1 | 1.8 | 25 of 86 |

Neon was bound by its CPU time. Pagefork was bound by the 16 active jobs, and held five times as many live forks. The templates left most cores idle, presumably for their checkpoints on the busy disk:
[on an idle machine](earlier-figures.md#the-branch-job), `FILE_COPY` reached 6.9 jobs/s. Once a template is copied, its reads and commits are faster than Pagefork's. `WAL_LOG` was not run again; it was four times slower in an earlier comparison.

The clones used PostgreSQL 18.2 with `file_copy_method = clone`, on an XFS image behind a loop device with direct I/O. It was built from source, because conda-forge's build rejects that value.

### Neon's configuration

| Part | Setting |
|---|---|
| Version | `fa504217c6` of August 2026 in a release build, with its own PostgreSQL 15.13. Earlier comparisons had a compute that was 16 months older than the storage |
| Storage | One pageserver with buffered I/O and a local directory as remote storage, and three safekeepers with fsync and without WAL backup. Pagefork had three storage replicas |
| Parents | Flushed, with image layers. Their computes ran throughout, with 128 MB of shared buffers |
| Forks | Timelines created on the safekeepers in advance, 16 MB of shared buffers, files on tmpfs, `full_page_writes` off, no catalog updates at the start, and an immediate stop |
| Left out | The proxy, the storage controller, TLS and authentication, which favors Neon. A pool of started computes, which counts against its first row |
| The REST API | A small program outside this repository, as [before](postgres-benchmarks.md#reaching-neon). Its CPU time counts as Neon's: 4 s in the whole run at `--rate 3` |

## pgbench

`pagefork bench sql --engine postgres --postgres-version 15 --scale 20 --run-seconds 4 --rounds 1` with `--neon-url`. The systems alternated, each with 1 GiB of shared buffers.
**The 8 CPUs lost 133 s to the host during these 172 s,** so single cells are unreliable. Cells are transactions a second, and per core-second in parentheses.

| Script, clients | Pagefork | Pinned fork | Neon | Local | Pagefork over Neon |
|---|---|---|---|---|---|
| `tpcb-like`, 1 | 89 (43) | 302 | 305 (202) | 569 (1,270) | 0.29 |
| `tpcb-like`, 16 | 1,292 (245) | 1,558 | 2,519 (522) | 4,952 (1,156) | 0.51 |
| `simple-update`, 1 | 274 (83) | 394 | 391 (230) | 854 (1,853) | 0.70 |
| `simple-update`, 16 | 2,225 (433) | 2,474 | 3,555 (791) | 7,674 (1,871) | 0.63 |
| `select-only`, 1 | 368 (232) | 399 | 1,055 (3,422) | 1,302 (4,989) | 0.35 |
| `select-only`, 16 | 1,704 (1,250) | 14,248 | 24,881 (8,903) | 24,808 (10,199) | 0.07 |
| Load, MB/s | 29 | 28 | 43 | 95 | 0.67 |
| First scan of a fork, million rows/s | 4.1 | | 1.6 | 12.5 | 2.5 |

Neon's clients connect straight to PostgreSQL. Pagefork's pass its relay and, except on a pinned fork, a check with the log that the node still owns the branch.

## The SQLite job

`pagefork bench branch-jobs --tenants 100 --data-megabytes 1000 --depth 0 --lifetime-scale 0.3 --warm-up 5 --duration 20 --request-timeout 30 --rate 1500 --max-active-jobs 64`.
The copies ran on the XFS image, where they share their parent's blocks. They have one replica and no network, and their CPU time includes the generator's.

| System | Jobs/s | Per core-second | Busy cores | First row, p50; p99 (ms) | Read; commit, p50 (ms) | Stolen of wall time, s |
|---|---|---|---|---|---|---|
| Pagefork | 227 | 48 | 4.8 | 15; 34 | 7.0; 10.5 | 19 of 55 |
| Reflink copies | 65 | 38 | 1.7 | 62; 3,267 | 1.3; 14.1 | 2.0 of 64 |

The copies spent their time in forks and commits, which sync the busy disk, and left six cores idle. On a quiet disk they could be much closer to Pagefork or ahead of it. That was not measured.
