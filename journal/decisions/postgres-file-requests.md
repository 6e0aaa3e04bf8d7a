# PostgreSQL's file operations as requests in shared memory

## Problem

One 32-core machine kept the branch job's limits at 30 jobs/s, and saturated near 80. In a profile during a collapse, FUSE took 40% of the busy samples, and waits for
the spinlocks of its queues most of another 25%. A job made 623 FUSE requests although [a page index and write batches](postgres-data-path.md) bypassed it,
and the node copied 510 pages into each instance's index. Every page was also copied into the kernel's page cache, under a kernel inode.

## Options

The figures are from a prototype without safety checks, in ms of CPU per job.

| Option | Figure | Verdict |
|---|---|---|
| Keep FUSE and its two bypasses | 252 at 60 jobs/s on 32 cores, with 75 of stolen time | No: every instance shares one queue, and each request wakes another CPU twice |
| Slots in shared memory, and a thread pinned to each CPU | 174 on the same machine, with 2 stolen. The p99 first row fell from 420 to 125 ms | **Chosen** |
| The same with unpinned threads | 152 against 107 to 110, on 12 cores with the prototype's other steps | No: the pinning is the gain |
| A third bypass beside FUSE | | No: two caches of one file need invalidation, which caused the page index's bugs |

## How a process wakes the thread of its CPU

The prototype wrote an instance's number to one blocking FIFO for each CPU. Any tenant could fill it, or break its framing with a three-byte write.

| Option | Verdict |
|---|---|
| An `eventfd` for each instance and CPU | No: 160,000 descriptors for 5,000 instances on 32 cores |
| One `eventfd` for each instance, in every thread's `epoll` set | No: the kernel wakes all threads or an arbitrary one, not the local one |
| A futex in a page that all instances map read-only | No: a waker that cannot change the word loses wake-ups, and any instance could requeue the node's waiter |
| A datagram socket with credentials | No: its queue is shared too, and a message costs more than a pipe's |
| Seccomp's user notification, which can wake on the caller's CPU | No: it needs Linux 6.6 and a thread for each instance |
| The FIFO as a hint, and one `eventfd` for each instance as the fallback | **Chosen** |

A message has a random key and a slot number, and its last byte has a marker bit, so it is decoded after any garbage. The FIFO is never needed for progress:
a process that finds it full or absent, or whose request is not taken within 20 ms, writes to its own `eventfd`. That one rule also covers a CPU outside the node's
affinity, and a thread that waits for a spilled page.

## Other decisions

| Question | Decision |
|---|---|
| How a request names a file | By a handle that the node maps to an inode. The prototype passed inode numbers, with which an instance could reach the file system's internal directories |
| Removed files that are open | They stay readable. Handles with generations and `ESTALE` would need no `Close` request, but `pg_internal.init` and the password files are read while another process replaces them |
| Who sent a request | The slot's process ID is a claim within one instance. FUSE gave a real one, but native code in a backend could always write its siblings' shared memory, or omit a call. A signal goes only to a pidfd from the login |
| Copying the data | With relaxed atomic words, so the protocol's crate has no unsafe code. It is slower than `memcpy` |
| File sizes | The node increments one of 256 counters under the branch's lock. An increment after the lock's release would let one backend use a new page while another still saw the old size |
| Readahead | The kernel's is gone, so the node's own starts after 16 KiB instead of 256 KiB |
| A request that starts a thread | It first moves to the runtime. A blocking thread that a pinned one starts would inherit its single CPU, and the runtime reuses such threads for everything |

## Result

`pagefork bench branch-jobs --engine postgres --tenants 40 --data-megabytes 800 --depth 10 --trial-rates 60,120 --trial-duration 12 --rate 200 --warm-up 6 --duration 12 --lifetime-scale 0.4`
ran on a separate 32-core VM, with release builds without LTO and PostgreSQL 15. The two commits alternated three times. ef58a00b also has other changes, of which two affect this job:
it refuses forks earlier, and a fork of a cleanly stopped branch needs no recovery. It lacks the later changes to the instances' lifecycle. No run had a wrong answer.

The host took CPU time in most runs, so each row has the stolen cores. Latencies are p99 in ms, and busy cores include the load generator.

| Offered jobs/s | Commit | First row | Commit latency | Busy cores | Stolen cores |
|---|---|---|---|---|---|
| 60 | 427a936c | 250, 2,708, 255 | 28, 444, 33 | 16.1, 17.5, 15.2 | 0.2, 8.7, 1.2 |
| 60 | ef58a00b | 710, 198, 143 | 166, 27, 14 | 12.8, 12.4, 10.8 | 9.8, 2.2, 0.0 |
| 120 | 427a936c | 8,106, 9,167, 6,136 | 797, 1,428, 634 | 24.4, 18.7, 23.0 | 0.5, 8.2, 0.8 |
| 120 | ef58a00b | 3,762, 1,079, 196 | 1,113, 299, 40 | 17.4, 20.6, 20.1 | 9.0, 3.7, 0.0 |

| At 200 offered jobs/s | 427a936c | ef58a00b |
|---|---|---|
| Completed jobs/s | 63, 13, 71 | 52, 113, 113 |
| Jobs per core-second | 2.80, 0.81, 3.11 | 2.89, 5.34, 4.97 |
| Admitted jobs that failed | 126, 718, 82 | 0, 0, 3 |
| Stolen cores | 1.1, 11.5, 0.0 | 9.6, 0.1, 0.1 |

Without stolen time, a core-second does about 1.7 times as many jobs. That is far from 200 jobs/s within the limits: only the quiet run kept them at 60, and at 120 it missed the commit limit.
Stolen time hurts both commits about equally, so the guess that FUSE's spinlocks caused that sensitivity was at most partly right.

In the last run at 200 jobs/s, 28% of the samples were idle. PostgreSQL had 36%, the runtimes of all nodes 24%, and the pinned threads 6.7%, against 9.7% for FUSE's threads at two thirds of the rate.
No function of the pinned threads had over 0.5%. A job had over a hundred requests that waited, on average 4.0 ms for a page, 1.3 ms for a thread of the runtime and 0.8 ms for a commit.
Each such wait is in series, and crosses threads at least three times.

## Checks

The random recovery test passed on versions 15 to 18. Version 16 was built with `_FILE_OFFSET_BITS=64`, and so called the other names of the replaced functions.
A model tester ran eight concurrent sessions of file-heavy SQL on 15, 17 and 18, with and without root and a zygote, and found no loss or wrong answer.
It found by reading that a long listing failed if its directory was removed meanwhile, which is fixed. A review found that `F_SETPIPE_SZ` and `O_ASYNC` act on the shared FIFOs, so the filter now refuses them.

## The requests of one job

One job on PostgreSQL 15 made 799 requests, from its start to its idle stop. Eight jobs of that run made 663 to 1,208.

| Process | Requests | Mostly |
|---|---|---|
| Postmaster | 11 | `pg_control` |
| Recovery | 72 | 27 listings |
| Checkpointer | 133 | The checkpoints after the recovery and at the stop |
| First backend | 515 | 349 reads and 121 opens. About 100 of them rebuild the two `pg_internal.init` files |
| Backend of the final read | 68 | 31 opens and 29 reads |

A profile of the first version had the resolution of page numbers, the decoding of directory pages and that of superblocks at the top of the threads' own code.
Opening `base/5/1259` resolved 21 pages. The file system now keeps decoded inodes, so an open resolves 3 pages and a read 1 instead of 3. This change's own gain was not timed.

## What is left

- **Inherited `pg_internal.init` files** saved about 8 ms a job in the prototype, and are not built. The prototype kept them among the persisted files, and so needed a rule for each WAL record
  that outdates them. Kept in `pg_wal`, like the password verifiers, a file's removal would be committed in order with the WAL, and the replay would need no rule. Four conditions remain:
  1. A transaction removes the files before its commit record, and a shared counter blocks their rebuild until it has sent its invalidations.
  2. The WAL is flushed before a file is stored, because it can show an unflushed `relfrozenxid`.
  3. The file names the server's minor version, and is removed with its database. A new fork stores none.
  4. No file is stored while a node of an earlier release can run the branch, because that node would not remove it.
- **A process that is preempted inside its write to a FIFO** holds that FIFO's lock, and delays the other writers on its CPU until it runs again. The write copies 8 bytes. It was not observed.
- **Statements that inspect thousands of files may be slower,** because the kernel no longer caches lookups. With 5,300 files in a database, five calls of `pg_database_size` took 5.5 s instead of 0.5 s,
  and a `file_copy` took 21 s instead of 4. That compared an unoptimized build with an optimized one on a busy machine, and was not repeated with equal builds.
- **The requests that wait** are the next cost. Fewer of them, by fetching a tenant's catalog pages in one batch, and a storage connection on the pinned thread would both shorten a job.
- **A cold start** reads its pages one at a time. The page index fetched them in batches, but only after four of the tenant's instances had run on the node.

## Thousands of files

The kernel no longer caches lookups. One run of each development build, side by side, in a database with 5,000 sequences on PostgreSQL 18:

| Seconds | 427a936c | a1945530 |
|---|---|---|
| 5,000 `CREATE SEQUENCE` | 7.1 | 2.7 |
| Five calls of `pg_database_size` | 0.6 | 0.5 |
| `CREATE DATABASE ... STRATEGY file_copy` | 2.3 | 4.2 |
| `DROP DATABASE` | 1.4 | 0.4 |

The copy was slower because it made one storage request for each file. [That is fixed](postgres-preloading.md#scans-and-thousands-of-files).
