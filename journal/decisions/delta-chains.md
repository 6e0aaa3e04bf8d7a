# When a delta becomes an image

## Problem

A branch job changes a few bytes on about a dozen pages, and the branch dies within seconds. An image
is a hundred times larger than such a delta. But a delta on an ancestor's version needs that version
too, so a read could follow a chain through every level.

## Options

`engine_costs chains`: 10,000 branches of parents 0 to 30 deep, five commits of up to four pages each,
parents written throughout, four flushes, no compaction. The deltas are 4 bytes, which favours deltas
more than SQLite's do. The bound counts *runs* (data blocks), since applying a delta in a block that is
already loaded costs nanoseconds. Ranges cover three rounds on a loaded machine.

| Image | Ingest | Flush | Peak memory | Written | Warm read | Disk reads, empty cache |
|---|---|---|---|---|---|---|
| At ingest | 6.2 to 9.1 s | 0.5 to 0.7 s | 115 MB | 423 MB | 4.0 to 4.7 µs | 3.0 |
| At flush (bound 1) | 0.07 to 0.13 s | 4.2 to 6.4 s | 10 MB | 423 MB | 2.9 to 4.4 µs | 3.0 |
| Bound 2 | 0.05 to 0.09 s | 1.1 to 2.2 s | 10 MB | 86 MB | 7.5 to 9.5 µs | 5.3 |
| **Bound 4** | 0.07 to 0.09 s | 0.8 to 1.2 s | 10 MB | 30 MB | 7.7 to 11.1 µs | 6.8 |
| Bound 8 | 0.05 to 0.09 s | 0.4 to 0.7 s | 10 MB | 14 MB | 9.1 to 12.1 µs | 7.8 |
| Bound 254 | 0.05 to 0.10 s | 0.3 to 0.7 s | 10 MB | 7 MB | 17 to 18 µs | 10.6 |

The last column includes the root and index blocks of up to five layers, which a running node has
cached. Images at ingest are in the commit "Measure the storage trade-offs against prototypes". Images
at flush are `StoreOptions::max_chain_runs = 1`, which wins where cold reads of freshly written pages
matter more than writes.

## Decision

A bound of four runs. At 5,000 jobs/s, images at flush would write 210 MB/s on each replica and take
two to three cores; the bound writes 15 MB/s. Images at ingest also put disk reads on the ingest path.

Two refinements were reasoned about, not measured separately:

- A timeline's own runs may use only half of the bound. Otherwise a parent whose chain is at the bound
  makes every one of its thousands of children store an image.
- Each index entry records its chain length, so a flush reads data blocks only when it makes an image.

## Moved bytes

The deltas of real jobs were far larger than 4 bytes: a replica ingested 18 kB per job, for 16 pages. A row that grows or is deleted makes
SQLite shift the page's other rows, so a byte-range delta covered much of the page, or became an image.

A delta can now copy ranges of its base. The encoder indexes the base's aligned words once a change exceeds 24 bytes. Ingest fell to 6 kB
per job. Together with cheaper merges, the storage nodes' disk writes fell from 130 to 35 kB.

LZ4 with the base as its dictionary would find the same matches, but collection folds deltas by concatenating them. So a delta with moves
starts with an operation that saves the page, and concatenation still works. Old deltas are valid new ones, but an older release cannot read a move.

## In memory

Ingest never reads. A read that applies more than 64 in-memory deltas leaves an image after every 64,
so only the first read of a long chain pays for it. A timeline's 4,096th commit in memory triggers a
flush, which bounds that first read per level.
