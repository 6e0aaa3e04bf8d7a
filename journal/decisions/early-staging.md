# Staging pages while their transaction runs

## Problem

A SQLite load executed, uploaded and flushed one after the other. On separate machines it reached 55 MB/s, so 200 GB would have taken an hour:
for 3.3 GB, the query node computed for 24 s and then waited 32 s for its uploads.

## Options

| Option | Verdict |
|---|---|
| Let a stage replace a page of an earlier chunk | Rejected on paper. Both versions would have one key in a layer, which changes merges, digests and the manifest |
| Upload to the replicas' memory early, and append the references only at the commit | Rejected on paper. It needs no abort, but the flush then starts at the commit, and takes as long as the upload that it saves |
| Interleave the segments of one commit | Rejected on paper. A transaction below 256 MiB has at most two |
| **Stage the pages that are probably final, and start again if one changes** | Chosen. No message, record or file changes, and a wrong guess costs only the bytes |

The SQL thread passes only page ranges to a bulk task, which reads them from the spill file. So the task needs no memory account, and never blocks a statement.
A read that races with a rewrite does no harm, because the rewrite has dropped the stage.

The catalog refuses chunks whose ranges overlap, so an early chunk is a run of consecutive pages, and the commit's own chunks end at each run.

Two smaller changes came with it. An uploaded chunk gives up its share of the 4 MiB in flight before its reference is appended; that was not timed alone.
`randomblob` fills eight bytes at a time.

## Gains

One connection ran `INSERT ... SELECT randomblob(N)`, with all nodes on eight cores and one disk. The builds are release builds without LTO. They alternated while other programs
kept the load average at 85 and used the same disk, and 0 to 1% of the time was stolen. No run had an idle machine.

| MB/s, three runs | Before | After | Computing; waiting for storage, ms: before | After |
|---|---|---|---|---|
| Transactions of 32 MB | 65, 35, 92 | 115, 129, 131 | 160; 171 | 98; 136 |
| Of 156 MB, with an index | 99, 87, 128 | 191, 175, 231 | 618; 568 | 368; 296 |

The last two columns are of the third runs. At a load average of 50, one run each compared the early stage without the change to `randomblob`:

| MB/s | Before | Early stage |
|---|---|---|
| Transactions of 32 MB | 131 | 169 |
| Of 156 MB, with an index | 170 | 258 |
| Of 24 MB, with rows of 200 bytes and an index, so that no run is long enough | 83 | 77 |

The change to `randomblob` then took a transaction of 32 MB from 125 to 84 ms of computing, in one run. `rand::fill` called `memmove` for every four bytes, which LTO may already have inlined.

**A wrong guess costs bytes.** A transaction that inserted 32 MB and then updated every row wrote 1.4 and 1.9 times its size in two runs, instead of 1.0.

## What stands in the way of 250 MB/s

- **The end of a transaction is still serial.** The stage begins after 8 MiB, and the commit waits for the last upload, the last flush and the trim. That took 56 ms at best, of the 128 that 32 MB allow.
- **On separate machines the load reaches 87 MB/s, against 55.** The query node's send queues are then full nearly throughout, at 250 to 430 MB/s for three copies. A sequential load writes to one segment,
  so the slowest of three tunnels into machines of two cores sets its rate, while 57 other storage machines idle. Striping a database's new pages over several segments would lift that, and was not built.

## Review

A model tester kept a transaction open for 72 s, rolled back, exceeded the storage quota, revoked the token and reset the branch during a load, paused a storage node, and killed the query node. It found no defect.
After a revocation the staged bytes stay charged until the stage's timeout. A differential test against a local SQLite compared 140 scripts during 15 kills of log and storage nodes.
Nobody tested the erasure of deleted values beyond the existing tests.

## A later profile

`bench sql` ran twice under `perf` on eight cores, beside other programs on the same disk. It loaded 76 and 113 MB/s, and scanned 322 and 333. In the first run, a local SQLite file reached 74 and 338.
**That machine could not show either target, and nothing was changed.**

- The load merged nothing, and a storage node wrote each byte once. Its SQL thread computed for 45% of the time.
- The cold scan used about three of the eight cores, so its four windows in flight probably limit it. A quarter of the storage nodes' samples were page faults, while the scan filled their empty caches.
  A distance of 2,048 pages is the next thing to try, and was not measured.
