# One tenant's sorts on a stalled disk hung every branch of the node

Found by a model tester of faults. With the query node's file system frozen and a few large sorts, another tenant's insert got no response in three attempts of 15 s.

## Cause

Pages beyond the memory budget were written on a FUSE thread, under the branch's lock. All tenants share those threads.

## Fix

Such pages stay in memory until a blocking thread has written them in batches of 32, without the lock. Only the requests that add pages wait. Another thread closes the file.

## Test

`neighbors::commit_while_other_branches_spill_to_a_stalled_disk` in `tests/system/postgres`. The model test of `pagefork-pagefs` runs each operation during a batch.

## Cost and limits

A set of changes can hold 31 pages beyond the budget. The effect on large sorts was not timed.
A spilled page is still read on a FUSE thread, which waits if the kernel has evicted that page and the device stalls.
