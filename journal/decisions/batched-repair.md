# Repairing many small segments

## Problem

A storage node with an empty disk needed 455 s for 40,000 small tenants, which is 2 MB/s, and ended with 40,020 files. Each segment had its own export, file and syncs.
Twice a second, the leader polled every incomplete segment, and walked every cursor after each report.

## Decision

- **An export is a batch.** The source takes up to 16 MiB of small segments, or one large segment, and defers the rest. A read returns many objects.
  The target writes one file and one manifest record. A large segment is a batch of one, so there is one code path.
- **A batch is installed whole.** If a segment fails verification or needs no copy any more, the others are copied again. Installing a part would leave
  bytes in the file that the manifest attributes to no tenant, and a purge would miss them.
- **The leader polls a window** of 4,096 idle repairs for each node. The others wait in a set without cursors, and take turns of 30 s. A segment with a backlog always keeps its cursor,
  so the evidence for trimming has not changed. The trimmer examines only segments for which a report showed untrimmed durable records.
- The periodic check of all replicas runs in slices, and a failing node gets an empty request before any list of segments.
- A leader replaces 2,048 lost replicas at a time instead of 128. The repair limit rose from 128 to 384 MiB/s, because verification counts against it. Neither was measured alone.

A separate, stateless request for small segments was rejected without being built, because it would duplicate the verification and the installation.

## Measurements

`pagefork up` ran on 32 cores with a load average of 80 to 225, so the rates are lower bounds and the latencies are noisy. Two clients sent first queries to idle tenants.

| Build | Tenants | Time until healthy | Files | Query p99 before, during |
|---|---|---|---|---|
| Before, in another setup | 40,000 | 455 s | 40,020 | |
| Batches; the sources on tmpfs | 40,000 (802 MB) | 16.5, 19.2 and 15.6 s | 80 to 91 | 25 to 33 ms, 41 to 53 ms |
| Also one disk read to verify a small layer | 15,000 (299 MB) | 6.8, 7.8 and 7.8 s | 37 to 38 | 28 to 36 ms, 46 to 67 ms |

The copy itself ran at 45 to 60 MB/s, which **misses** the target of 100 MB/s. The storage nodes used 18 to 22 ms of CPU for each MB in the second row, and 15 ms in the third,
both including the queries. It has not been measured on an idle machine.

## A replica that stays too slow

A repeated repair resumed the previous write limit, and nothing ever raised it. With a replica that needed one repair after another, the tenant had a limit in 840 of 1,000 samples.
After a repeated repair, a period with a limit now earns nine times as long without one. Limiting only every 2^n-th attempt was rejected, because a tenant with many segments
could then wait without bound for its third replica. The test is `rarely_limit_a_tenant_whose_slow_replica_needs_one_repair_after_another`.

## Independent review

**One bad sector stopped the repair of a whole batch.** The source exported a damaged segment alone, but an I/O error does not mark a segment as damaged.
With no other source, the segments beside it were never copied. A read now returns an error for each part, and the target copies the rest of the batch again.
The special case for damaged segments is gone. `copy_the_rest_of_a_batch_without_a_segment_that_the_source_cannot_read` failed before.

New tests of a fence on either node, and of a crash at each disk operation of a batch, passed at once. Reading the code for purges, moves, dropped cursors and trim candidates found no defect.
The window is now `LogConfig::max_requested_repairs`, and the simulator chooses among 1, 4 and 4,096. With batches of one segment, both tests of the file count fail.
An unoptimized simulator finished at least 26 seeds of `faults` and 38 of `scripts` without a failure, before its time limit ended both runs of 40.
