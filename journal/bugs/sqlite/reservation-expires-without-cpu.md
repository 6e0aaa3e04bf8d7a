# A starved node grants the same memory twice

**Found by** CI, in which `finish_every_started_transaction_while_memory_is_short` failed now and then. A model tester traced it: pauses of 1.1 s
failed 2 of 3 runs.

**Cause.** A statement's memory reservation expired 1 s after it last grew, even if it had had no CPU since. The queue then granted that memory to
another statement, and started transactions failed.

**Fix.** The statement releases its reservation after 1 s of its own CPU time and of waits for its client, a lock or the write quota. The queue's
expiry remains for a statement that gets no CPU or no pages, so that a throttled tenant cannot keep the node's memory, but it is now 8 s.

That alone made the engine tests take 128 s instead of 30 s: statements with reservations waited for their tenant's scan slot, whose holder waited for
a reservation, and only the expiry ended that. A statement with a reservation therefore no longer waits for the slot.

**Cost.** While memory is short, a statement behind starved ones can wait for up to 8 s instead of 1 s, and a statement with a reservation reads its
thread's CPU clock twice per row. A stall of over 8 s can still fail started transactions.

**Test.** `bound_grants_while_statements_are_stalled` in `memory_queue.rs` was an expected failure. Two tests in `memory/admission.rs` cover what
counts.
