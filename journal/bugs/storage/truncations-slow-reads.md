# A page read's cost grew with the number of truncations

**Found by** a model tester of the storage nodes. After 100,000 shrinking commits, an export of 100 MB took 4 to 8 s instead of 0.2 s, and a
quiet tenant's slowest page read beside it 70 to 230 ms instead of 15 ms.

**Cause.** For each page, `find_discard` compared every discard after the page's version.

**Fix.** Each timeline's discards form groups of 64 and of 4,096, each with the union of its pages. A search skips a group that lacks the
page, so it compares fewer than 200 of 100,000. The groups are built when a root block is decoded, so the format is unchanged. The tester's script then measured exports
of 0.30 to 0.38 s after the truncations, and 0.19 to 0.63 s before them, in a development build on a busy machine.

**Rejected options.** One union per layer fails for a page that a single old discard covers, as after a `VACUUM`. A map from each page to its
newest discard answers only reads at the head.

**A second cause.** A layer's root block holds all its discards, at 48 bytes each in the cache. A root that exceeded a cache shard, a 32nd of
the memory budget, was read and decoded for each page.

**Second fix.** When a root with more than 4,096 discards is decoded, they are replaced with the offset, checksum and bounds of each 4,096.
A lookup loads only the parts that it needs, as cached blocks. Storing such blocks separately would also make a layer's first read cheap,
but it needs a new format, and would not help existing files. So the first read, and each scan or merge, still decodes the whole root.

| One page, with 500,000 discards and a cache of 256 MiB | Undivided root | Divided root |
|---|---|---|
| Disk reads for the first request | 7.0 MB | 7.0 MB |
| Disk reads for each later request | 7.0 MB | 0 |
| Time of a later request, in a development build on a busy machine | 1.1 s | Under 0.3 ms |

The first attempt returned wrong pages, which the model test showed. A read that had found an image, and then missed a block of discards,
counted as complete when it resumed.

**Tests.** `discard::tests`, `read_positions_between_many_discards` and `read_from_the_cache_when_a_layer_has_more_discards_than_a_shard_holds`
in `pagefork-layers`. The model test and the simulator use blocks of 1 to 16 discards.

**Cost.** About 160 bytes of memory for each timeline that has discards in a layer.

**Review.** `match_model_with_many_discards_and_evictions_during_reads` evicts blocks between the attempts of a read. It returned no wrong page in over 1,900 seeds,
and fails within two seeds without `has_pending_discards`, or with a wrong timeline or LSN bound of a block. A cached root still takes 8 bytes for each
disjoint page range of a block, so millions of scattered discards could exceed a shard. That was not measured.
