# Merging less while forks live for minutes

## Problem

Under [PostgreSQL's peak](../measurements/production-shape.md#postgresqls-peak), storage nodes wrote each ingested byte three to five times, and four had up to 105 pending merges.
A fork writes about 200 kB in its first seconds, nearly all into its tenant's first segment. It reads that once more, minutes later, and is deleted.

A local run with a log line for each merge showed three causes.

1. **Compaction merged any four layers of similar size.** Their forks were still live, so it freed almost nothing.
2. **A collection took every newer layer too,** although the deleted forks were in the oldest ones.
3. **A change of the log's leader discarded every running merge.** On an overloaded machine, slow leaders passed their partition on about twice a minute. The three storage nodes
   ran 38 large collections and installed at most 4, and two of them reached 231 layers in six segments. The production run had 25 such changes.

## Options

A model of one segment compared the policies by their sizes alone. It had the benchmark's lifetimes, and it reproduced the three to five.
The figures are bytes written for each byte ingested, at 20 and at 2 MB/s.

| Policy | First 8 minutes | 40 minutes | Mean layers | Verdict |
|---|---|---|---|---|
| Before | 4.1, 3.1 | 6.2, 5.1 | 3 to 4 | |
| Collect only the layers with garbage | 4.1, 3.1 | 6.6, 5.3 | 3 to 4 | Gains nothing alone, because compaction has mixed old forks with new ones |
| Merge only above 16 layers | 2.6, 2.3 | 4.8, 3.8 | 6 to 10 | |
| **Both** | 2.2, 2.3 | 4.0, 3.6 | 9 to 11 | Chosen |
| Both, above 10 layers | 3.1, 2.2 | 4.7, 3.8 | 6 to 8 | |
| Both, above 24 layers | 2.3, 1.7 | 3.9, 3.0 | 11 to 17 | Each layer costs every read a lookup |
| Both, and collect at 33% garbage | 2.6, 2.0 | 3.3, 2.6 | 9 to 11 | Takes 1.3 times the live bytes instead of 1.16 |

Punching holes for a deleted fork was rejected on paper: a layer is sorted by page, so the fork's bytes are scattered in pieces of a few kB.

Merges of up to 8 MiB stay as they were, so small tenants keep few layers. So do merges that a replica's small reads pay for, at 1 KiB a page. That rate is an estimate.

A merge now survives a change of leader if the new leader retains no position that the merge did not. A [lost purge](../bugs/storage/collection-spans-lost-purge.md) fails that check.

## Gains

`branch-jobs --engine postgres --tenants 3 --data-megabytes 60 --depth 5 --busiest-tenant-share 0.6 --lifetime-scale 4 --retention-seconds 10` ran with flushes after 3 s and sweeps after 2 s.
That compresses the peak's time about five times. Both builds ran at once on the same eight cores, on tmpfs, and were stopped after 250 s.
The first pair had 24 jobs/s, of which it refused many while the host withheld about 30% of the time. The others had 18; the third lost 5%, and the second was not measured.

| Mean of three storage nodes, in three pairs | Before | After |
|---|---|---|
| Bytes written for each byte ingested | 3.8, 4.2, 4.0 | 2.7, 3.0, 2.9 |
| MiB written by large compactions | 720, 646, 646 | 211, 208, 223 |
| MiB written by large collections | 797, 1,219, 1,099 | 639, 981, 880 |
| Mean MiB on the disk | 194, 222, 218 | 199, 228, 224 |
| Most MiB on the disk | 362, 433, 369 | 354, 326, 329 |
| Most layers in three segments | 29, 26, 27 | 39, 35, 38 |
| Disk reads for 100 pages | 9.0, 16.5, 13.3 | 8.2, 16.9, 13.8 |
| CPU seconds of all three nodes after 180 s, in the third pair | 60 | 55 |

The three changes were not measured one by one on processes. The SQLite job at 100 jobs/s did not change in two such pairs: 34.3 and 32.9 jobs per core-second before, and 34.2 and 33.0 after.
In two pairs that were overloaded at 250 jobs/s, it completed 132 and 127 before, and 127 and 124 after. Few of its layers were large enough for the new rule.

## What stands in the way

- **The storage nodes' CPU time fell by only 9%,** so merges were not what took a job from 5.4 to 21 ms. In a profile of the earlier build, the threads for reads and ingest had 57% of the samples.
  A job read about 100 pages. Apart from copies and context switches, no function had over 4%.
- **Collection is now most of the work.** Keeping garbage below 20% means copying two to three live bytes for each one that is freed.

## Review

A model tester read the check of the new leader and the choice of layers. It compared 720 reads with a model, during 159 purges and 52 kills of log and storage nodes, and found no defect.
Its build lacked one clause of that check, which accepts a fork of a live branch's own fork point. It did not combine a merge with a forced recovery or with old log disks; the storage node's tests do the latter.

**The simulator ran 248 new seeds with these changes, against a target of 10,000:** 145 of `faults`, 50 of `scripts` and 53 of `model`. None failed.
A seed of `faults` takes about 11 s of CPU time in the dev profile, and other programs had priority. The model test of the layers passed 480 seeds with merges that leave out newer layers.
