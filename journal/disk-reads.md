# Threads for disk reads

## Problem

The first node ran each read that missed the cache as its own blocking job, 64 at a time. Under the
branch job, one node reached 2.3 to 2.7 GB of resident memory against a budget of 1 GB. The blocking
pool starts a thread whenever none is idle, a preempted thread is not idle yet, and each thread brings
its own allocator heap: there were 300 to 380 threads.

## Options

`pagefork bench page-reads --data-megabytes 600`, and `branch-jobs` with 500 MB at 400 jobs/s. One run
each, on a machine with a load average of 60 to 100, so the CPU figures are rough.

| | A job per read | 12 workers drain a queue |
|---|---|---|
| Pages from disk per core-second, 32 in flight | 5,200 | 6,800 |
| The same, 256 in flight | 3,200 | 6,100 |
| Threads, 256 in flight | 351 to 393 | 61 to 64 |
| Peak memory, 256 in flight | 700 MB | 240 to 270 MB |
| Peak memory, branch job | 2.3 to 2.7 GB | 0.5 GB |

Other worker counts were not measured. The branch job missed its latency limits with both, so these
runs say nothing about latency.

## Wrong guess

With 256 reads in flight, the benchmark counted 2.14 disk reads per page. Data blocks seemed to be
evicting index blocks, so indexes got a cache of their own, in the same commit. The count stayed at
2.14. With 32 in flight it is 1.02 to 1.03 on both builds, which points to the client: it sends a read
to another replica after 5 ms, and the median read took 13 to 15 ms. The separate cache remains, with
no measured gain.

## Remaining gap

The target is 25,000 pages per core-second. A cached lookup takes 2 µs in the engine, and in a profile
of the first design, context switches and wake-ups were the two largest items, a third of the samples.
A blocking read still sleeps and wakes a thread. Closing the gap needs asynchronous reads (io_uring)
in the platform's `File`; that has not been built.
