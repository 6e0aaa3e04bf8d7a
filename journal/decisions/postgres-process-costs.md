# The cost of a PostgreSQL instance's processes

## Problem

PostgreSQL's processes took [93 to 98 ms of CPU for each branch job](../measurements/postgres-job-without-fuse.md), half of it in the kernel, and throughput stopped while a quarter of the cores were idle.
The target was 50 ms. **It is narrowly missed.** On [a quiet machine with 32 cores](../measurements/postgres-job-at-200.md), at 200 offered jobs/s, the figure fell from 77 to 85 ms to 51 to 54.
That includes the changes to the page reads, and only the earlier build was overloaded. The changes below alone save about an eighth at a low rate.

## Waits that left cores idle

A trace of `sched_switch` and `sched_waking` on 8 saturated cores, for 3 s and 122 starts, gave the uninterruptible waits of the instances:

| Wait | Total | Cause |
|---|---|---|
| `lru_add_drain_all` | 3,294 ms, or 27 ms a start | `MADV_COLLAPSE` of the first shared buffers. Each call holds a machine-wide mutex until a worker has run on every CPU with pending pages, so the starts of all nodes on a machine took turns |
| `synchronize_rcu_expedited` in `umount` | 190 ms | A clone replaced the zygote's `/tmp` |
| The same, at a mount namespace's end | 97 ms | It delays no job |
| A lock of a library's file in `fork` | 84 ms | |

The zygote, the spawner and the cgroups' mutex, which I had suspected, were minor. The first two waits are gone. In a trace afterwards, the instances' waits summed to 132 ms in 2 s, and 4% of the saturated cores' samples were idle.

**That was not the whole cause.** On 32 cores at 200 jobs/s, 8.0 to 8.7 cores are still idle while commits miss their limit, and the slowest statements wait 37 to 76 ms in the instance.
Two guesses remain unmeasured: the instances' low CPU weight can keep the load balancer from moving a waiting backend, and the kernel of the development VM starts with `sched_vcpu_pack=15`, which is not a mainline option.
A trace of the run queues on 32 cores would tell.

## Where the CPU went

Milliseconds for each process at 35 jobs/s on 8 cores of a busy machine, from one profile of 86d52a43.

| Process | User | Kernel |
|---|---|---|
| Zygote and postmaster | 0.5 | 14.9 |
| Checkpointer | 0.4 | 3.4 |
| Recovery | 0.9 | 3.5 |
| First backend | 24.8 | 13.9 |
| Backend of the final read | 4.4 | 5.8 |

A job had about 1,450 page faults, of which 42% were in shared memory. In the kernel, page faults took 10.7 ms a job, `exit` 10.3, `fork` 7.4, the switches for file requests 7.0, and the copy of shared memory 3.5.

## Changes

| Change | Its own effect |
|---|---|
| Shared memory is a file on a tmpfs with `huge=advise`, and a clone's `/tmp` covers the zygote's | The two waits above |
| The data of the libraries, most of which never run, is a private mapping of a file | A C program with the server's libraries: `fork` and `exit` took 1.0 ms instead of 1.7. Without any library they take 0.45 |
| The zygote looks up the replaced functions and loads the default locale. `setsid` becomes `setpgid`, which creates no scheduler group. The statistics' second segment is in the main one | In the profile, 0.5 ms for `setsid` and 0.6 for the segment. The others are within the noise |
| The server's code is no longer copied to huge pages | No change of CPU: 99.9 against 99.9 ms with 12 tenants, and 64.9 against 64.4 with one. A zygote takes 5 MB less. The copy saved page faults, but no two zygotes shared it in the CPU's caches |
| [Relcache files](postgres-relcache-files.md) | 3% to 8% of the instances' CPU |
| The tables of `SERIALIZABLE` are copied by a `SIGSEGV` handler at their first access | A clone copies 2.1 MB instead of 4.2. The [earlier objection](postgres-lifecycle.md#not-done), that a system call would fail with `EFAULT`, does not apply to these pages |
| The startup process takes the closing checkpoint, and lists no database | 87 file requests instead of 107. A start can no longer sleep 100 ms because the checkpointer has not run yet |
| A clone reuses the network namespace of an ended sibling | `copy_net_ns` fell from 1.0 to 0.2 ms a job. The kernel's workers that remove namespaces were not measured apart |

## Measurements

`bench branch-jobs --engine postgres --tenants 3 --data-megabytes 30 --depth 2 --rate 5 --warm-up 6 --duration 25 --lifetime-scale 0.2 --follow-urls --seed 4817`, on tmpfs, with PostgreSQL 15 and
release builds without LTO. The four builds ran at the same time on the same 8 cores, three times. The machine's load average was 170 to 190 on 32 cores, with 1.5 to 1.8 s of stolen time a run, so only the figures of one run compare.
No job failed, and no answer was wrong.

| Build | Instances' CPU for each job, ms | Their peak memory, MiB |
|---|---|---|
| 86d52a43 | 127, 116, 127 | 588, 583, 589 |
| The first three changes | 119, 105, 117 | 579, 586, 590 |
| Also the relcache files | 109, 100, 113 | 569, 569, 568 |
| Also the other changes but the last, and smaller lock tables | 113, 100, 109 | 430, 428, 428 |

The last step saves memory and no CPU. The smaller lock tables were dropped afterwards, which adds 1 MB to each instance.
On a quieter machine, at 8 jobs/s with two tenants, the instances of that build with the reused namespaces took 55 ms a job, and the median first row 36 ms.

The cost of memory depends on the host. Faulting in 2 MiB took 0.14 ms as a huge page and 1.0 ms as small ones if the host had already backed it, and up to 6 ms either way if not.
So a short run on a new VM, in which the number of live instances grows, overstates the cost of a job.

## What failed

| Idea | Result |
|---|---|
| Begin the lock tables at their minimum size, and let them grow | It saved 1 MB an instance. A partitioned hash table never adds buckets, and a model tester's 100,000 advisory locks took 5.5 and 15.7 s instead of 0.8 |
| Huge pages for the initialized parts of shared memory | No gain once the tables of `SERIALIZABLE` are deferred, and more memory |
| One copy of the executable on a tmpfs with huge pages, for all zygotes | A local server with a connection for each transaction: 8.0, 9.9 and 10.4 ms against 8.5, 10.3 and 9.8. Mapping it with huge pages would take nine bits from its random address |
| Merge each library's read-only and executable mappings | It saves another 0.15 ms for each process, but makes data executable |

## What stands in the way

A profile with call graphs after the first five changes, as shares of the instances' CPU. The rows overlap.

| Work | Share |
|---|---|
| The sessions' statements | 50%. About a third of that fills the catalog caches of a new backend, whose statements touch dozens of tables |
| Page faults | 27% |
| `fork` and `exit` of 5.3 processes | 17% |
| File requests | 12% |
| Logins | 7% |
| Recovery and its checkpoint | 6% |

So most of the rest is what any new backend costs. These would reduce it, and were not built:

| Idea | Estimate | Why not |
|---|---|---|
| Give a disconnected backend to the next login | 10 ms | `DISCARD ALL` keeps custom settings and the random seed, and the login's own checks and triggers would not run. A session could tell |
| Clone backends with warm catalog caches | 10 ms | Each fork has another position, and the server creates its caches in functions that no library can replace |
| Start the checkpointer at its first use | 2 ms | Three kinds of request need it, and none has a hook. A missed one would hang a commit |
| No page images in a fork that defers its persist | 0.5 ms here, and two thirds of the log's bytes | It is safe only if a checkpoint with images precedes every persist. A full disk and some writes force a persist from within a write, when the server cannot take one |

## Checks

The random recovery test passed on versions 15 to 18, and 30 s of `fault-test` on 15 and 18. The regression test passed on 15. On 18, the suite was run by hand beside a local server, without `encoding`,
whose output did not end on either. Of 230 tests, 12 differed: `opr_sanity`, and 11 in the documented handling of `UNLOGGED` and of `VACUUM`'s warnings.
A node without root reused namespaces and published its relcache files. No kernel without transparent huge pages was tested.
