# Version lookup

## Problem

A read of a page on a branch must find the newest version among the branch's ancestors. Walking the
parents costs an index probe per level. Three shapes break the obvious fixes: a chain 1,000 deep,
a page that 50,000 siblings have all written, and parents that keep writing after the fork.

## Options

All three were built as in-memory prototypes with the same histories and checked against each other.
They are in the commit "Measure the storage trade-offs against prototypes" (`engine_costs prototypes`).
The machine was heavily loaded by other work; each range covers three rounds.

- **Bitmap per timeline**, then one probe in an index sorted by (timeline, page, LSN).
- **Persistent page map** (`imbl::OrdMap`), shared at fork points. The prototype keeps only heads;
  reads of history would need a map per commit as well.
- **Page-major index**, sorted by (page, timeline, LSN). Ancestors have smaller IDs than their
  descendants, so the writers of a page and the reader's ancestry are two sorted lists, and each skips
  to the other's position.

| History | Design | Lookup | Index blocks | Memory |
|---|---|---|---|---|
| 50,000 siblings, 16 pages each | bitmaps | 0.41 to 0.50 µs | 1 | 32 MB |
| | page maps | 0.87 to 1.05 µs | 0 | **788 MB** |
| | page-major | 0.09 to 0.12 µs | 1 (but see below) | 21 MB |
| Depth 30 | bitmaps | 0.95 to 1.33 µs | 1 | 1.7 MB |
| | page maps | 0.06 to 0.12 µs | 0 | 6.7 MB |
| | page-major | 0.14 to 0.17 µs | 1 | 1.7 MB |
| Depth 1,000 | bitmaps | **30 to 31 µs** | 1 | 7.1 MB |
| | page maps | 0.09 µs | 0 | **138 MB** |
| | page-major | 1.4 to 1.7 µs | 1 | 6.4 MB |
| Depth 30, every parent writes the page after the fork | bitmaps | 6.7 to 7.3 µs | **30** | 2.6 MB |
| | page maps | 0.08 to 0.10 µs | 0 | 7.9 MB |
| | page-major | 4.3 to 4.5 µs | 1 | 2.4 MB |

A bitmap says that a timeline wrote a page, not whether it did so before the fork, so an active
parent costs a probe. Page maps have the fastest lookup, but take 16 KB per sibling, and cannot be
paged from immutable files.

## Decision

The page-major index. It needs nothing per timeline in memory, and is paged through the cache.

In the engine (`engine_costs lookup`, one merged layer), against the naive walk, which stays behind
`--naive-ancestor-walk`:

| Read | Warm | Warm, naive | Disk reads with an empty cache |
|---|---|---|---|
| Depth 0 | 2.2 to 2.9 µs | 2.2 to 2.3 µs | 3 |
| Depth 30, written at the root | 2.1 to 2.6 µs | 4.6 to 5.2 µs | 3 |
| Depth 1,000, written at the root | 1.9 to 2.5 µs | 79 to 111 µs | 3 |
| Depth 30, written at every level | 3.1 to 3.4 µs | 3.5 to 3.8 µs | 3 |
| Any of 200,000 commits to one page | 7.7 to 8.3 µs | 6.9 to 7.5 µs | 3 |

The three reads are the layer's root block, one index block and one data block. The naive switch
still uses the page-major index, so it shows the cost in CPU only; a store with one index per timeline
would also pay a disk read per level.

## Wrong guess: one index block for every page

The first version kept all entries of a page in one block, so that the count of reads was constant.
For 50,000 siblings that block is 1 MB on disk and 2.8 MB decoded. A cold read took 3.6 to 3.9 ms,
and a cache shard smaller than the block would never have held it. Blocks now end at 4,096 entries:
a cold read takes 0.83 to 0.95 ms, with 4.9 disk reads instead of 4.0. The price is that a page with
`n` runs in a layer can need up to `n / 4096 + 1` index blocks, though never more than its reader has
ancestors plus one.

## Disk reads of edited pages differ between depths

`bench depth` drops the caches and then reads the same 64 edited pages. At full scale it counted 1.12 disk reads per page at depth 0
and 2.02 at depths 30 and 1,000, which misses "the same at every depth". We repeated it with smaller sibling and history shapes
(`--siblings 100 --commits 1000 --deleting-chain-length 10 --rounds 15`), one run each on a busy machine:

| Entries per index block | Edited pages at depth 0, 30, 1,000 | Root's pages | Cold p50 of root's pages |
|---|---|---|---|
| 128 (the default) | 3.05, 2.02, 2.02 | 2.02 to 2.07 | 0.46 to 0.48 ms |
| 4,096 | 1.33, 1.20, 1.41 | 1.53 to 1.60 | 0.49 to 0.54 ms |

The deep reads cost the same in both default runs, one index block and one data block. It is depth 0 that varies, and in both
directions. Our reading, not confirmed by a trace: it depends on where flushes fell. If the root's versions lie in a layer of their
own, 64 pages share one index block; if a newer layer also has the page, the read searches two. Larger index blocks even this out
only because neighbouring reads share them. They did not lower p99, slowed the reads of scattered pages, and make each miss cache 32
times more index, so the default stays.
