# Freed memory got an instance killed

Found by a model tester of the PostgreSQL fixes. Sessions of a read token ran one large query each, in turn. The instance was killed at twice its memory limit,
which emptied its unlogged tables.

## Cause

The [memory budget](read-token-empties-unlogged-tables.md) subtracted a block when it was freed. glibc keeps a freed block resident if a later one is still allocated,
and up to 64 MiB at the end of the heap.

## Fix

A freed block counts until its process calls `malloc_trim`. It does that once it has freed 1/256 of the limit and 1/16 of its heap, and before it refuses an allocation.

Counting the heap's extent would need no trim, but one small block could then keep a session's largest query charged until the session ends.

## Test

`sandbox::keep_unlogged_rows_after_sessions_free_memory` in `tests/system/postgres`. `sandbox::kill_an_instance_at_twice_the_memory_limit` tests the kill again,
which no test had reached since the budget's introduction.

## Cost and limits

A session faults its freed pages in again after each trim, which by default follows 4 MiB of frees.

A trim returns only whole pages. Memory that is fragmented below that size, and the stacks, are still limited only by the kill.
