# A move never left a target without disk space

**Found by** a model tester of the core. A move's target had too little space. The operator added a spare and drained the target, and the drain never ended.

**Cause.** The segment planner counted an incomplete target as a replica even if it was draining or full. The controller gave up a log target only without heartbeats.

**Fix.** A segment's target that is draining or full is not counted, so the move is cancelled or gets another target. Without another it stays,
and is kept if it completes. A log target that is draining and not ready counts as failed.

**Later, for small storage nodes.** A node below 85% that refuses a copy for its size counts as full, [for a time and only beside enough other nodes](refused-copy-stops-repairs.md). Meanwhile it takes no smaller segment either.
`finish_a_drain_beside_a_small_storage_target` shows it.

**Later, for log nodes.** Heartbeats report low space, and the map records it. Such a node is the last choice for a replacement and no choice for balancing, and a move leaves it
once another node can take its place. `finish_a_drain_beside_a_small_log_target` shows it.

**Tests.** `placement::replace_a_target_that_is_draining_or_full` in `crates/store/catalog`, and `moves::leave_a_drained_log_target_that_is_low_on_space`
in `crates/store/node`. Both failed before the fix.
