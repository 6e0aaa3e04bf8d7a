# A page read's cost grew with the number of truncations

**Found by** a model tester of the storage nodes. After 100,000 shrinking commits, an export of 100 MB took 4 to 8 s instead of 0.2 s, and a
quiet tenant's slowest page read beside it 70 to 230 ms instead of 15 ms.

**Cause.** For each page, `find_discard` compared every discard after the page's version.

**Fix.** Each timeline's discards form groups of 64 and of 4,096, each with the union of its pages. A search skips a group that lacks the
page, so it compares fewer than 200 of 100,000. The groups are built when a root block is decoded, so the format is unchanged. The tester's script then measured exports
of 0.30 to 0.38 s after the truncations, and 0.19 to 0.63 s before them, in a development build on a busy machine.

**Rejected options.** One union per layer fails for a page that a single old discard covers, as after a `VACUUM`. A map from each page to its
newest discard answers only reads at the head.

**Still open.** A layer's root block holds all its discards, at 48 bytes each in the cache. A root that exceeds a cache shard, a 32nd of
the memory budget, is decoded for each page. By that arithmetic, the default budget has room for about 700,000 retained truncations of one
segment. Beyond that, the discards need blocks of their own, which was not built.

**Tests.** `discard::tests` and `read_positions_between_many_discards` in `pagefork-layers`.
`expect_failure_root_with_many_discards_exceeds_a_cache_shard` shows the open case.

**Cost.** About 160 bytes of memory for each timeline that has discards in a layer.
