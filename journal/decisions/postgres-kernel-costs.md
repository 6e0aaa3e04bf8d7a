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
