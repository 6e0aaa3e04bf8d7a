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
