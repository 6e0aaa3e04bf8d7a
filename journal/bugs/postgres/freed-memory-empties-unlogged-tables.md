# Freed memory got an instance killed

Found by a model tester of the PostgreSQL fixes. Sessions of a read token ran one large query each, in turn. The instance was killed at twice its memory limit,
which emptied its unlogged tables.

## Cause

The [memory budget](read-token-empties-unlogged-tables.md) subtracted a block when it was freed. glibc keeps a freed block resident if a later one is still allocated,
and up to 64 MiB at the end of the heap.

## Fix

A freed block counts until an allocation replaces it, or its process calls `malloc_trim`. It does that once 1/16 of its heap and 1/64 of the limit are free, or 1/256 at the end of
a request or transaction, and before it refuses an allocation.

Counting the heap's extent would need no trim, but one small block could then keep a session's largest query charged until the session ends.

## Test

`sandbox::keep_unlogged_rows_after_sessions_free_memory` in `tests/system/postgres`. `sandbox::kill_an_instance_at_twice_the_memory_limit` tests the kill again,
which no test had reached since the budget's introduction.

## Cost and limits

A session faults its freed pages in again after each trim. The first version trimmed after every 4 MiB of frees, also of blocks that were reused at once.
These are a backend's CPU seconds with it in three runs,
with PostgreSQL 18 on a busy machine of 32 cores. The release build of d95cb3f9 ran at the same time as a test build with the fix.

| Work | Before | After |
|---|---|---|
| 30,000 small queries | 1.21, 1.19, 1.16 | 1.24, 1.25, 1.17 |
| A hash aggregate of 300,000 groups | 0.24, 0.25, 0.28 | 0.26, 0.26, 0.29 |
| 30 sorts of 100,000 rows | 0.88, 0.93, 0.86 | 1.21, 1.14, 1.38 |
| `md5` of 100 values of 5 MB | 0.92, 0.91, 0.89 | 1.38, 1.43, 1.40 |

The next tester measured 8 to 30 times the CPU time for values of 1 to 2 MB, because each few rows caused a trim. With the present rule, 400 concatenations of 2 MB took 0.10 s
instead of 1.37 s in one run, and 0.15 s before any fix in the tester's. Rows that each free over 16 MiB still cause a trim each.

When only a transaction's end trimmed, a third tester's pool of 90 idle sessions kept the whole limit charged, and got 53200.
`sandbox::charge_idle_sessions_for_no_freed_memory` failed with that rule.

A trim returns only whole pages. Memory that is fragmented below that size, freed blocks that later allocations do not fit, and the stacks, are still limited only by the kill.
