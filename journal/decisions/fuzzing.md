# Fuzzing the decoders

## Problem

Every stored format has a checksum, so the existing bit-flip tests never reached a parser: they showed only that the
checksum fails. Parsers still see bad bytes after a bug in a writer or a fault in memory before the checksum.

## Method

Coverage-guided fuzzing (`cargo fuzz`) needs a nightly compiler and runs outside `cargo test`, so it was not tried. The
tests use seeded mutation, biased toward extreme lengths and counts, with an allocator that counts per thread.

- **Valid messages need no generators.** In postcard, small bytes are valid tags, flags and lengths, so a string of them
  often decodes. A new request type costs one line.
- **Checksums are recomputed** for the WAL, snapshots and manifests. In a layer file they form a tree, so the test turns
  the block check off instead, which reaches the same code.
- **A test fails unless some inputs are accepted and some rejected.** Otherwise it may never reach its parser.

## Findings

| Input | Result | Fix |
|---|---|---|
| A map length in a catalog or controller snapshot | Allocations of 65 and 344 GB. postcard bounds a sequence's size hint by the input, but not a map's, and `imbl` trusts it | `codec::deserialize_map` |
| A frame header alone | 117 MB reserved before any payload arrived | The buffer grows as bytes arrive, beyond 8 MiB |
| An object length in a manifest | Overflow in a sum | Manifests are validated when loaded or imported |
| A page size in a manifest | A panic when a page was encoded | The same |
| A layer root that names a page that its index lacks | A panic in a merge | Scans check the order of pages, and merges that of versions |
| WAL entries whose offsets fall as their indexes rise | Underflow when they were read back together | Only ascending offsets share a read |

The wrong guess was that layer files, with the most hand-written parsing, would have most findings. The worst one came from
two libraries that are each reasonable alone.
