# Idle cores beside waiting backends, and the kernel's cost of an instance

## Problem

At [200 jobs a second](../measurements/postgres-job-at-200.md) the p99 commit took 48 to 87 ms while 8 of 32 cores were idle, and over half of the busy time was in the kernel.

## Why cores were idle

A trace of `sched_switch`, `sched_waking` and `sched_migrate_task` covered 1.5 s of d13ccc8c at 200 jobs/s, on a shared VM with 32 vCPUs and 1 to 2 stolen cores.

| Guess | Measurement |
|---|---|
| The tenants' CPU limits throttle them | Wrong: `nr_throttled` stayed 0 |
| Processes wait for a kernel lock | Wrong: most uninterruptible waits were the log's writes and RCU's own threads |
| A thread for file requests waits for its CPU | Wrong: its p99 wait was 0.16 ms |
| Runnable processes wait beside idle CPUs | **Right.** On average 73 threads waited for a CPU, 58 of them PostgreSQL's, while 8.5 CPUs were idle. A woken backend waited 26 ms at the p99 |

Two of three woken threads were put on a busy CPU, and only 4% on an idle one other than their last or their waker's. The load balancer moved 1,100 threads a second.
A backend has little weight, so it then stayed behind the nodes' threads, which occupied some CPUs for 20 ms at a time.

Since Linux 6.0, a wake-up searches fewer CPUs as the machine's estimated utilization approaches 85%, and none above that (`SIS_UTIL`). A new process starts with an estimate of up to half a CPU,
which halves every 32 ms even if it only sleeps (`post_init_entity_util_avg`). The job created 1,100 processes a second. A C program without PostgreSQL shows the effect.
Its 256 threads compute for 0.5 ms at random times, and it ran twice for 1.5 s:

| Other processes | Busy cores | Median delay of a thread, µs | p99 |
|---|---|---|---|
| None | 19.0, 19.5 | 69, 60 | 3,014, 1,461 |
| 1,100 new ones a second, which sleep for 300 ms | 17.0, 16.8 | 513, 477 | 8,272, 9,055 |
| The same, which exit at once and so take their estimate with them | 19.7, 18.2 | 54, 260 | 858, 4,974 |
| None, and more load | 22.1, 22.1 | 647, 649 | 4,425, 3,992 |

The kernel has patches that are not in the mainline, and its source was not available. So the mechanism is inferred from these rows and from the mainline's code.

## Keeping the search alive

The estimate of a new process is its share of the weight in its cgroup's queue on its first CPU, times that queue's utilization, and half a CPU if the queue is empty.

| Option | p99 delay of the C program with 800 new processes a second, µs, on an idle VM | Verdict |
|---|---|---|
| No new processes, as a bound | 996, 1,012, 1,009 | |
| Plain `fork` | 2,775, 2,908, 2,899 | |
| The parent takes the policy `SCHED_IDLE` during `fork` | No gain on the shared VM | Its own weight falls with the child's |
| The child starts on the parent's CPU | 1,851, 1,844, 1,809 | What a node without `CAP_SYS_NICE` or cgroups gets |
| That, and the parent has nice -20 with `SCHED_FLAG_RESET_ON_FORK` | 1,028, 1,071, 1,068 | **Chosen.** The weight counts only within the tenant's cgroup |
| Turn `SIS_UTIL` off | Not tried | It is a setting of the whole machine |
| Separate CPUs for nodes and for instances | On the shared VM, 4.3 cores idled instead of 7 to 9, and the noise hid any effect on latency | The right division depends on the load |

The job then ran three times for each variant on an idle VM with 32 vCPUs, in a release build without LTO that has all changes of the next section:
`bench branch-jobs --engine postgres --postgres-version 15 --tenants 40 --data-megabytes 800 --depth 10 --trial-rates 200 --trial-duration 9 --rate 250 --warm-up 2 --duration 6 --lifetime-scale 0.2 --follow-urls --seed 4817`.
The vCPUs waited 3 to 14 s for their host in a round of the first two variants, and 21 to 81 s in one of the last three. No job failed, and no answer was wrong.

| Variant | p99 commit at 200 jobs/s, ms | At 250 | p99 first row at 250 | Jobs per core-second at 250 | PostgreSQL's ms a job |
|---|---|---|---|---|---|
| 64 CPU shares, without the executable in huge pages | 61, 35, 44 | 281, 82, 102 | 624, 223, 271 | 9.3, 10.4, 10.4 | 54, 46, 47 |
| 64 shares | 128, 39, 32 | 109, 53, 85 | 265, 144, 221 | 10.1, 11.2, 10.6 | 51, 41, 44 |
| 1,024 shares | 48, 41, 26 | 56, 53, 32 | 194, 193, 120 | 11.4, 11.2, 11.9 | 44, 45, 41 |
| 64 shares, and a prioritized parent | 42, 28, 20 | 142, 93, 116 | 345, 232, 285 | 10.2, 10.0, 10.1 | 49, 49, 48 |
| **512 shares, and a prioritized parent** | 19, 19, 19 | 29, 28, 32 | 105, 98, 114 | 11.0, 10.8, 10.8 | 42, 42, 43 |

Neither change suffices alone, and [with standard lifetimes](../measurements/postgres-job-with-standard-lifetimes.md) both do not reach 200 jobs/s within the limits. The small estimates postpone the point at which the search ends, and the weight keeps a backend from starving beyond it.

[Earlier runs](postgres-lifecycle.md#a-fair-cpu-share-for-instances) had rejected a higher weight, before the nodes' threads had short time slices. `bench noisy-neighbor --noisy-engine postgres --phases runaway-queries --quiet-tenants 40 --storage-cores 0 --phase-seconds 10 --calibration-seconds 2`
alternated twice on 8 cores of a busy machine, with 47 s stolen from it in all. The quiet p99 page read was 17 and 27 ms with 64 shares, and 18 and 22 with 512. The p99 commit was 129 and 121, and 119 twice. That would miss a small difference.

## Where the kernel's time went

Milliseconds for each job in one profile of that machine, with 900 live forks.

| Work | ms | Cause | Change |
|---|---|---|---|
| Removing an instance's memory cgroup | 5.0, and 1.2 in the node | `memcg_reparent_list_lrus` visits every mounted file system under `cgroup_mutex`. Each instance had two, so the cost grew with the live forks. The kernel's workers count for no role | A tenant reuses its cgroups |
| IPC and network namespaces | 1.5, and a part of RCU's 1.1 | A new IPC namespace searches all others' `mqueue` file systems | Clones share the zygote's. The filter refuses System V calls and datagram sockets |
| Copying and removing mappings | 4.9 | Each process had 250, and the kernel inserts each into a tree of all mappings of its file | Rarely used libraries are mapped at their first access, which leaves 65 to 95 |
| Mapping and unmapping pages of files | About 5 | The five processes of a job mapped 4,500 pages of the executable | A copy that is aligned to 2 MiB, and shared by a node's tenants |
| The checkpointer | About 3 | Most forks never use it | It starts when a process sleeps with a timeout, which each wait for it does |

[Earlier](postgres-process-costs.md#what-failed), the last three were rejected or showed no gain on 8 cores with few processes.
Only the huge pages were timed alone, in the first two rows above.

## Checks

A model tester called ICU, libxml2, OpenSSL, PostGIS and pgvector as the first statement of a fork, also near the limits of stack and memory, and ran each command that needs the checkpointer, on 15 and 18. It found no defect.
An executable that was replaced by a rename took effect at the next start. Neither cgroup v2 nor a node without root was run.

A backend was killed while another waited for its copy of the tables of `SERIALIZABLE`, a state that was written into the instance's memory. The waiter had blocked `SIGQUIT`, so the instance ended only after 5 s. It now ends in 10 ms. No row was lost in either build.
