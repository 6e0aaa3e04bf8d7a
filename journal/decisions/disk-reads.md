# How a page read waits for the disk

## Problem

The first node ran each read that missed the cache as its own blocking job, 64 at a time. Under the
branch job, one node reached 2.3 to 2.7 GB of resident memory against a budget of 1 GB. The blocking
pool starts a thread whenever none is idle, a preempted thread is not idle yet, and each thread brings
its own allocator heap: there were 300 to 380 threads.

## First step: bounded workers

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

## Second step: asynchronous reads

Workers fixed the memory, but each read still put a thread to sleep and woke it, at about 150 µs of CPU
against a target of 40. A cached lookup takes 2 µs in the engine.

- **Linux native AIO** (chosen). One task submits the waiting reads in one call, and an eventfd reports
  completions to the runtime's own event loop. A read became resumable: it lists the ranges it lacks,
  for all its pages at once, and neighbouring ranges are joined.
- **io_uring** was not built. Docker's default seccomp profile blocks it, so it would need a fallback.
- **A blocking read on the runtime's thread** was not built. It would stall every cached read and all
  ingest on that thread for the disk's latency.

`page-reads --data-megabytes 600 --concurrency 128`, in pages from disk per storage core-second, at a
load average of 80 to 100. The workers are the commit "Bound the threads of disk reads, and cache
indexes apart from data".

| Runtime threads per node | 12 workers | AIO |
|---|---|---|
| 32 (one run) | 6,400 | 12,800 |
| 4 (three alternating runs) | 8,500, 6,100, 5,900 | 18,500, 19,100, 21,300 |
| 1 (one run, and two) | 4,900 | 22,100, 19,400 |

Under the branch job with 500 MB at 600 jobs/s, a node now has 12 threads and peaks at 330 to 380 MB.

## Remaining gap

With four threads, the targets of 25,000 pages from disk and 100,000 cached pages per core-second are
missed: 18,500 to 21,300, and 74,500 to 82,100. Hedged duplicates add 4 to 6% to the first. With one
thread, cached reads reach 94,000 to 96,000. Under the branch job, half of the storage CPU is in the
kernel, led by context switches and wake-ups, because requests arrive one at a time. The largest item in
the engine is the search of an index block, at 5% there and 16% in the cached benchmark. Smaller index
entries might shorten it; that was not tried.
