# Forks' small updates filled every storage disk

**Found by** a model tester of garbage collection.

**Symptom.** 95 forks at depth four each changed one byte of 1,000 pages. The tenant was charged 8.8 MB, and the flush wrote 390 MB.

**Cause.** A merge stored a delta as an image whenever its chain would exceed the bound, without any limit. The second update of each of many forks had the same
effect at any depth.

**Fix.** Such images take from a budget: 1 MiB plus a quarter of the segment, at most 1/32 of the free space, and nothing in a collection. The less remains, the
longer a chain must be to get one. The images that follow full runs need no budget, because the quota charges for them.

**Rejected.** Charging a whole page for each first delta would refuse ordinary forks of `main`, whose deltas stay small. One image at the parent's fork point
would break the order of layers, and would not cover second updates.

**Test.** `delta_growth.rs` in the storage node's tests.

**Cost.** Beyond the budget, a cold read needs more than four data blocks until later merges shorten its chain. That was not timed.
