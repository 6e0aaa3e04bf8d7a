# One file for many segments

## Problem

A node holds thousands of small tenants, and must make each one's records durable within seconds so
that the log can drop them. A file per segment costs a create and an fsync per tenant per flush.

## Options

`engine_costs files`: each tenant has one page and ten small commits. Both sides commit with one
manifest record, so only the data files differ. The disk was shared with other work.

| Tenants | Layout | Flush | Disk | Restart |
|---|---|---|---|---|
| 2,000 (three rounds) | shared file | 0.028 to 0.030 s | 5.1 MB | 0.005 to 0.019 s |
| | file per segment | 3.3 to 3.8 s | 8.2 MB | 0.023 to 0.031 s |
| 40,000 (one round) | shared file | 0.49 s | 103 MB | 0.08 s |
| | file per segment | 35 s | 164 MB | 0.54 s |

Restart is `Store::open` with the manifest in the kernel's cache. First reads took 0.1 to 0.3 ms
either way.

## Decision

Shared files for small work, and a file of its own for any rewrite of 4 MiB or more, where one fsync
is negligible. A file per segment stays as `StoreOptions::file_per_segment`.

The cost of sharing is dead space: a file lives until its last layer is replaced. The sweep copies the
live layers out of the sparsest files when dead space passes 8% of the live bytes. Blocks are addressed
relative to their layer, so this copy, like a repair, moves plain bytes. Punching holes was not tried:
layers of small tenants are smaller than a file system block.
