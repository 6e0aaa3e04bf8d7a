# A large autocommit write was sent and charged five times

**Found by** a model tester of commits. An insert of 10 MB beside a small writer added 46.2 MB to `written_bytes`.

**Cause.** A speculative attempt staged and paid for all its pages before it found that the next writer had taken its turn, and was repeated four times.

**Fix.** A speculative commit fails before it is charged if it has over 512 KiB of pages, has lost its turn, or would wait 25 ms for the write quota. The
next attempt takes the branch lock.

**Cost.** Such a statement runs twice, and joins no group.

**Still open.** A smaller commit that conflicts with another node's is charged for each attempt.

**Test.** `write_queue::send_a_large_autocommit_write_once_beside_a_small_writer` in the engine tests failed without the fix.
