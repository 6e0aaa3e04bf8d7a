# A read token's queries emptied unlogged tables

Found by a model tester of recorded suspicions. Six concurrent `SELECT` statements of 40 MB each exceeded a limit of 256 MiB. The instance was killed, and an unlogged table had 0 of 1,000 rows.

## Cause

Only the cgroup, or a periodic sample, limited the sum of the processes, and both can only kill.

## Fix

The library replaces `malloc` and counts each session's heap in shared memory, together with the shared memory of parallel queries. An allocation beyond the limit fails, which
the server reports as 53200. The kill remains at twice the limit. The library is now in `LD_PRELOAD` also without a zygote.

Terminating the largest backend after a sample lost, because many sessions can allocate more than any headroom between two samples.

## Test

`sandbox::limit_memory_and_cpu`, also without cgroups, in `tests/system/postgres`.

## Cost and limits

An instance can exceed its limit by its shared buffers, by a quarter for small allocations, and by 1/256 for each session. Memory counts when it is allocated, even if it is never touched.
The statement that fails need not be the largest. Each `malloc` and `free` of a session does one more atomic addition, which was not timed.
