# A burst of 1 MB writes failed for SQL memory

**Found by** a model tester of overload. 100 tenants each inserted 1 MB at once through a node with a budget of 256 MiB, and 60 to 149 of 300 inserts failed.

**Cause.** A commit copies the pager's pages into its own buffer, which was charged without a wait. A small tenant also took no reservation until 7/8 of the
memory was used, although the limiter refuses a growing tenant from 3/4 on.

**Fix.** If the buffer's charge is refused, its pages go to the transaction's spill file. With only that, the tester's script still failed 2 of 10 runs. Every
statement that outgrows a small reservation now queues once 5/8 of the memory is used, and the script passed 18 of 18. A statement that waits for memory also
stops waiting at an interrupt, which has no test.

**Cost.** Such a commit writes to the query node's disk. Between 5/8 and 7/8, a small tenant's large statement and the holder of a branch lock can wait.

**Test.** `queue_only_the_large_statements_of_a_light_tenant_before_the_limiter_refuses_them` failed without the fix. So did
`memory_limits::spill_the_pages_of_a_commit_that_gets_no_memory` in the engine tests, with a panic in place of the spill.
