# An interrupt did not end a statement's wait for memory

**Found by** a model reviewer of [the memory queue](../../decisions/overload-admission.md). After a disconnect or a revocation, a running statement kept waiting
until a grant or the queue's timeout.

**Cause.** Only the wait before a statement's start observed the interrupt.

**Fix.** The wait inside the allocator observes it too. The allocation then proceeds, and the statement fails at its next check.

**Test.** `end_a_wait_for_memory_at_an_interrupt` in `crates/query/sqlite/src/coroutine.rs` failed without the fix.
