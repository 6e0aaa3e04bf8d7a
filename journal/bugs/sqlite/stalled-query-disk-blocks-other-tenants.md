# Spills to a stalled disk blocked other tenants' queries

**Found by** a model tester of recorded requests. With a frozen file system and three inserts of 3 MB, another tenant's query of 30 ms got no response.

**Cause.** File I/O runs on the background threads, and the monitor replaced a thread only if it used CPU time.

**Fix.** Every 100 ms of a poll, the monitor reads its thread's state from `/proc`. A blocked thread counts as overrunning, so it is replaced and counts
against its tenant's 64. Wall time alone would also replace the threads that a saturated node preempts.

**Cost.** Each blocked task delays the others by 100 ms for each thread of the pool that it takes.

**Test.** `scheduling::run_a_task_while_another_tenant_blocks_every_thread` in the engine tests failed without the fix.
