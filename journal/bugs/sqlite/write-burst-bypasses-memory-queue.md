# A burst of 1 MB writes failed for SQL memory

**Found by** a model tester of overload. 100 tenants each inserted 1 MB at once through a node with a budget of 256 MiB, and 60 to 149 of 300 inserts failed.

**Cause.** A commit copies the pager's pages into its own buffer, which doubles the statement's memory. That buffer was charged without a wait.

**Fix.** If the charge is refused, the pages go to the transaction's spill file. A statement that waits for memory also stops waiting at an interrupt,
which has no test.

**Cost.** Such a commit writes to the query node's disk.

**Still open.** From reading, a small tenant takes no reservation until 7/8 of the memory is used, so a larger burst can still fail in SQLite's own heap.

**Test.** `memory_limits::spill_the_pages_of_a_commit_that_gets_no_memory` in the engine tests failed without the fix.
