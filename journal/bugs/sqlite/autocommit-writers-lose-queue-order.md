# Later transactions kept overtaking autocommit writes

**Found by** a model tester of commits. Beside five interactive writers and twenty polling updates, 13% to 19% of the autocommit writes got `SQLITE_BUSY`.

**Cause.** Only the first of a node's queued writers has a position in the leader's queue. If it committed nothing, it released the lock, and the next one
began at the tail.

**Fix.** A turn that ends without a commit passes its lock to the next queued writer, if that one was already waiting when the lock was granted. That
writer makes its own lookup with the lock. An unclaimed lock is released after 50 ms.

**Cost.** A node's queued writers go together, so the order between them and other writers is exact only to one pass through the leader's queue. Those that
do not fit a group's 8 ms wait for another pass.

**Test.** `write_queue::pass_an_unused_lock_only_to_the_writers_that_have_waited_for_it` in the engine tests failed without the fix.
