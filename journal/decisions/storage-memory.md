# Keeping a storage node within its memory budget

## Problem

The storage tests checked the memory that the node accounts for, and passed. A real process with a 128 MiB budget peaked at 214 MiB
resident while it loaded and scanned 1.4 GB, and one with 256 MiB at 275 MiB.

## What we tried

One storage node with a 256 MiB budget (268 MB) loads and scans 2.7 GB of incompressible pages. Peak resident memory, one run each
unless two are given. Every row has the first change.

| Change | Peak |
|---|---|
| Charge cached blocks at the allocator's size class, and set 96 MiB aside for the process | 279 MB, 279 MB |
| 4 worker threads instead of 12 | 268 MB |
| No transparent huge pages | 257 MB |
| Let threads reclaim each other's pages sooner | 294 MB |
| Return freed memory after 1 s, or 0.1 s, instead of 10 s | 269 MB, 275 MB |
| Return freed memory at once | 180 MB, and the run took 45 s instead of 36 s |
| Set 160 MiB aside | 250 MB |
| **Set 128 MiB aside, and return memory at once only near the budget** | 210, 211 and 214 MB |

Our first guesses, per-thread heaps and huge pages, were worth about 10 and 20 MB. Most of the excess is memory that the allocator holds
between the large, short-lived buffers of ingest and flush, and any delay keeps about as much.

## Decision

Returning memory at once makes the kernel zero it again, which was 65% of one storage profile during a load. Setting more aside
helped less than it should, because the allocator filled the gap. So the process watches its own resident size, and drops the delay only
within 80 MiB of the budget. An uncompressed page with its header lands in the 5,120-byte size class, so the cache now
charges that instead of 4,107 bytes. `tests/system/cluster/storage_memory.rs` checks resident memory.
