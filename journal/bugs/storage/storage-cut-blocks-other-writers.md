# A query node without storage access blocked other nodes' writers

**Found by** a model tester of histories under faults. The connected node committed 5 times in 40 s, and its other writes got
`SQLITE_BUSY`.

**Cause.** A writer takes the lock before it reads, and renewed it during the 10 s until its read failed.

**Fix.** The lock's [stall check](../import-export/stalled-import-keeps-lock.md) succeeds while its snapshot has pending storage reads, and
[none has succeeded](../sqlite/slow-prefetch-starves-writer.md) for 2 s. A wait for the read quota does not count. The connected node then committed 482 times without an error, and waited at most 2.5 s.

**Cost.** A transaction whose read takes over 2 s can get `SQLITE_BUSY` at its commit.

**Fixed later** by [pings to storage](../../decisions/node-leases.md#storage). Several writers on the cut node each took a turn, and the delays added up. Refusing
locks on that node after one stall would let one unavailable segment stop writers that do not need it.

**Test.** `release_the_lock_while_a_storage_read_stalls` in the engine tests.
