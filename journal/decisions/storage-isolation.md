# Isolating tenants on a storage node

## Problem

Only disk reads took turns, and by count. One compaction ran at a time and locked its segment, so it blocked that segment's
flushes and every other tenant's compaction. A tenant with many segments could take all unflushed memory. Without isolation,
`bench noisy-neighbor` measures a quiet p99 page read of 300 ms beside one scanning tenant.

Unless stated otherwise, figures are single runs on an idle 32-core VM whose nodes share one disk. The changes were not
measured one by one on real processes. In virtual time on a capped disk, together they took the quiet p99 from 0.1 to 16 s
to below 20 ms.

## Decisions

| Question | Chosen | Others, only reasoned about |
|---|---|---|
| Order of work | Small reads first. All else runs in steps on a few slots, fair by bytes | Lower OS priority for background threads: it does nothing for the disk, and inverts priorities on the manifest's lock |
| Large responses | A second connection for reads above 16 pages, with its own hedge credits | Interleaving parts of frames: a new wire format |
| Flushes during a long merge | The merge runs without the lock, and a flush installs it if its input is still there | Two locks, which need a manifest that combines two rewrites |
| Compaction debt | Delay the segment's flushes, so that the log's backlog slows the writer | Rejecting records, which makes the tenant's own reads fail |
| Cache | A limit on the index bytes that a tenant evicts per second | Equal shares, which penalize the busiest tenant |
| Disk space | Refuse a tenant that grew by as much as is still free, in the last tenth | Refusing the largest tenant, which may be idle |

## The rate of bulk work

Fair order does not help once a throttled disk delays every request. The node therefore lowers the rate of bulk work when light
tenants' reads are slow. That trades the noisy tenant's throughput for latency, and the signal is noisy.

| Variant | Result |
|---|---|
| Reduce at the end of a 100 ms interval | p99 of 38 ms on the simulated capped disk. Reducing at the second slow read, with a pause of 30 ms, gave 9 ms |
| Slow means 3 ms | The idle VM's jitter caused 10 to 18 reductions in 6 s. In `all`, the scan and the load got 34% and 36% of their quotas, at a request p99 of 36 ms |
| No limit | 96% and 101% in `all`, at 45 ms. In `bulk-load`, 103 ms instead of 27 ms |
| Slow means 8 ms | The loader alone got 47% in one run, and 96% in another without huge pages |
| Limit relative to the peak throughput | Overshoots the simulated cap for too long: 26 to 33 ms |
| 8 ms, ignoring slow reads between bursts (chosen) | The loader alone gets 77%; in `all`, 38% and 26% |

The last variant first failed the simulated test too, and the trace showed throughput far above the limit. One step of a merge
refilled the read-ahead window of every layer, and above 16 windows they evicted each other. Read-ahead now shrinks with the
number of layers.

## Huge pages

Page requests stalled for 25 to 150 ms during a bulk load. The first guess was the shared disk, but on tmpfs the p99 was 26 ms
as well. The second was a Tokio worker that keeps the I/O driver, but eager hand-off gave 33 ms against 25 ms. A profile showed
runs of 5 to 230 ms in the kernel's zeroing of new pages, mostly on log nodes. With huge pages off in all processes, the worst
tenant's p99 page read went from 20 to 14 ms in `bulk-load`, from 43 to 17 ms in `all`, and from 68 to 34 ms in `many-tenants`.
Log and storage nodes now turn them off. What that costs in CPU time was not measured.

## What missed

[A later entry](bulk-interference.md) follows up on the first and the last.

- Under writes, a page request spends about 20 ms of its p99 outside the storage read, presumably in the head lookup. Huge pages
  explain little of that, and the cause is not known.
- Slow reads that bulk work did not cause still reduce its rate, so noisy tenants get far less than their quotas in `all`.
- In `overload`, scans read 3.3 quotas of pages and complete 0.2. Over 25,000 failed; in shorter runs the error was the query
  node's limit on SQL memory. Statements that fail midway waste their reads, so admission before the first read should level it.

## Bursts

The replicas of a segment flush and merge it at the same time. In a trace of the branch job, three nodes together read and wrote 87 MB in 130 ms, during its slowest first rows.
The rate limits now start at a quarter, and rise under sustained work. A node also yields its thread after 128 segments of a status report, and [discards are further apart](log-stalls.md#discards-of-several-nodes).

One instrumented run of `--seed 6 --phases many-tenants,overload --phase-seconds 30 --calibration-seconds 3` had all three, and more Tokio threads on query nodes. It had no control run.

| Quiet tenants (ms) | `many-tenants` | `overload` |
|---|---|---|
| p99 page read | 8.4 | 7.2 |
| p99 page request (limit: 20) | 16.3 | **21.6** |
| Slowest page read. With 78 reads per tenant, that is also the worst tenant's p99 (limit: 20) | 18.7 | **40.4** |

18 of about 310,000 reads took over 20 ms, all within 10 s. In one of the two largest stalls, disk reads took up to 17 ms beside WAL writes and discards.
In the other, no disk read was slow, and some reads waited for a replica to apply records. The trace does not show whose they were.

## SQL memory

In `overload`, twenty tenants just below the threshold of a heavy tenant filled the SQL memory that is reserved for light ones, and
447 quiet requests failed. A graded reserve removed those failures.
