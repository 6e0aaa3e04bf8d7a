# Seven attempts at 200 PostgreSQL jobs a second, and the recovery after an overload

**The target of 200 jobs/s within the limits, at 10 per core-second, is still missed, and 305a51d3 with the fork change below is further from it than 59a1088b.**
Its p99 commit at 200 jobs/s is 49 to 59 ms, against 27 to 35. No attempt saved more than about 5 of the 20 ms that a job must lose.
The recovery within 10 s after an overload is not shown either.

## Before and after

The method is that of [the earlier entry](postgres-job-with-standard-lifetimes.md#method). The builds alternated three times on an idle VM with 32 vCPUs, which waited 1.4, 10.8 and 3.0 s for their host in the runs of 59a1088b, and 3.9, 6.3 and 12.7 s in the others.
The first two runs of each build were interrupted after their last window, so only the third has a full report. No run printed a wrong answer, a failure or a refusal.

| At 200 offered jobs/s, except the first row | 59a1088b | 305a51d3 and the fork change |
|---|---|---|
| At 160 jobs/s: p99 commit, ms | 20, 18, 32 | 15, 19, 26 |
| p99 first row, ms | 153, 175, 155 | 233, 203, 204 |
| p99 commit, ms | **27, 35, 29** | **59, 49, 49** |
| Cores in user code | 11.1, 11.5, 11.2 | 12.0, 11.8, 11.6 |
| Cores in the kernel and its interrupts | 11.2, 11.1, 11.1 | 11.4, 11.4, 11.2 |
| Idle cores, with those that wait for the disk | 8.7, 8.5, 8.7 | 7.7, 7.9, 8.4 |
| Completed jobs/s; jobs per core-second | 196; 9.0 | 195; 8.8 |
| Multiple of the limit of 43 ms a job | 2.6 | 2.6 |
| PostgreSQL; query; storage; log, ms a job | 50.2; 37.6; 12.4; 10.7 | 51.8; 39.8; 11.7; 10.0 |
| The query nodes' RPCs a job | 115 | 102 |

**The cause of the slower commits was not found.** The fork change was neutral when it was switched within one build. The builds also differ in PostgreSQL's queued page writes and in the storage nodes' pacing and merges.
The likeliest cause is [a limit on freed memory](../decisions/query-memory-account.md#open-freed-memory), which was reverted afterwards.

| Request of the later build | In a job | Typical, ms | Slowest 1%, ms |
|---|---|---|---|
| `fork` | 1 | 7.2: `append` 4.6, `instance` 1.9 | 87: `append` 27, `instance` 26, `thread` 23, `other` 12 |
| `postgres_login` | 3.2 | 14: `other` 7.0, `instance` 2.5, `lookup` 2.4 | 139: `instance_start` 105 |
| `postgres_statement` | 32 | 3.3: `instance` 2.9 | 40: `instance` 39 |
| `postgres_file` that waits | 43 | 1.4: `page_read` 1.2 | 31: `append` 22, `page_read` 6.8 |

## Where the CPU goes

One profile of 59a1088b, on 8 saturated cores of a busy machine, with 20 tenants and data in memory. No function has 4% of the busy samples.

| Work | Share |
|---|---|
| The server's own code; its libraries | 18%; 6% |
| Page faults of instances; of that, allocating and clearing pages | 13%; 6% |
| `exit`; `fork`; the copy of shared memory | 5%; 2%; 2% |
| Query nodes: the runtime's threads; the threads for file requests | 16%; 8% |
| Log nodes; storage nodes | 10%; 6% |

## The attempts

One build had [a switch for each](postgres-job-variants.patch). A run offered 200 jobs/s on the same data for 11 windows of 9 s, and changed the variant 3 s before each. Three runs had their data in memory and three on the disk,
alternately, and the order of the variants rotated. The vCPUs waited 2 to 9 s in a run. The CPU time is the whole machine's, with the load generator.

| Variant | CPU ms a job | p99 commit, ms |
|---|---|---|
| The fork change only | 121, 121, 103, 113, 117, 115 | 49, 39, 15, 35, 36, 38 |
| Without it | 109, 110, a stall, 118, 120, 118 | 23, 28, 881, 43, 28, 31 |
| An ownership check waits for another's batch until its response is ready | 110, 114, 104, 120, 113, 113 | 26, 30, 31, 57, 24, 40 |
| A parent takes a checkpoint after four times as much WAL | 115, 117, 112, 116, 118, 115 | 27, 27, 100, 38, 27, 43 |
| No page images in a throwaway, which is unsafe and only a bound | 111, 114, 102, 111, 115, 116 | 20, 41, 17, 35, 51, 34 |
| A process does not yield before it waits for a file request | 114, 117, 110, 116, 112, 115 | 26, 35, 18, 35, 66, 44 |
| PostgreSQL's processes have a time slice of 0.7 ms | 114, 119, 121, 120, 104, 106 | 35, 48, 22, 61, 17, 23 |
| Instances have 2,048 CPU shares instead of 512 | 117, 121, 114, 114, 107, 112 | 31, 63, 30, 43, 20, 28 |
| The third, fourth, seventh and eighth rows together | 110, 114, 112, 115, 111, 112 | 25, 36, 20, 41, 20, 33 |

A window's position mattered more than its variant, so gains under 5 ms cannot be seen here. Two runs in memory had stalls of unknown cause in their last three windows, and one of them refused 416 jobs.

**No variant was kept.** The fork change landed as acdbdc20, for its round trips. With it, a fork asks its parent's owner about visible commits while its record is appended, and the node that acknowledged it does not ask again before the first start.
That removes three lookups and one call from a job. It saved no measurable CPU time, and its latency on a real network was not measured.
It was reverted, because a test of commit visibility timed out in 2 of 40 runs with it, for an unknown reason. A later series of 20 runs passed with and without it.

## What stands in the way

1. **The cost grows during the first minute,** from 92 to 103 ms a job in the first window to 118 to 121 in the sixth, apart from one stall. The final reads, the parents' idle stops and restarts, and the merges begin in that time. Their shares were not separated.
2. **The disk is a part of the p99 commit, and not all of it.** In the second window it was 15 to 22 ms in memory and 21 to 25 on the disk. From the sixth on, both missed the limit in nearly every window.
3. **Messages and page images are too small a part.** I had expected 4 ms from fewer ownership checks and 8 to 10 from the page images. The checks saved about 1 ms in the log nodes, and the images about a third of the written bytes.
4. **PostgreSQL's processes take nearly half of the time, and most of them are new.** Only reused or cloned backends would cut much of that, and [the objections to both](../decisions/postgres-process-costs.md#what-stands-in-the-way) remain.

## Recovery after an overload

`bench overload --engine postgres --tenants 10 --data-megabytes 100 --depth 3 --factors 3 --duration 20 --warm-up 8` ran in a development build, on 8 cores of a saturated machine, with its data in memory.
The first run had `--lifetime-scale 0.2`; the five failures that it printed were jobs whose forks had expired after 12 s.

| Capacity, jobs/s | Stolen on the machine, s | Share of the capacity that completed | Admitted jobs that finished | Last refusal after the end, s | Recovery, s |
|---|---|---|---|---|---|
| 44 | Not read | 68% | 95.2% | Within 2 | 6 |
| 36 | 65 | 78% | All | Within 2 | **16** |
| 34 | 140 | 82% | All | None | **20** |
| 42 | 126 | 70% | All | Within 6 | **14** |

Each run had a normal window within 8 s. In the last three, later windows had medians of up to 2.4 times the earlier first row and 3.2 times the earlier commit. The other load on the machine can explain that, and so can the final reads
of the overload's jobs. **The targets of 90% and 10 s are missed in these runs,** and a release build on an idle machine was not measured.
