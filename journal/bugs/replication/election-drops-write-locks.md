# After an election, a waiter overtook the holder of a write lock

**Found by** a model's analysis of two unreliable tests. Nothing was lost, but the holder's `COMMIT` failed.

**Cause.** Locks are only in the leader's memory. Waiters find a new leader at once, and a holder only with its next renewal.

**Fix.** A client waits only after it has found a lock taken. So if a waiter asks for an unknown lock in the first 1.5 s of a term, the leader reserves that lock until a holder renews it or commits, or that time ends.

**Rejected.** Reserving every lock would add 1.5 s to each failover of all writers, and replicating locks a log entry to each transaction.

**Test.** `writers::keep_a_lock_from_its_waiters_through_an_election` in `crates/testing/simulator/tests/faults` failed before the fix.

**Cost.** The writers of a contended branch wait up to 1.5 s longer after a change of leader if the holder has ended meanwhile.

**Open.** A writer that arrives after the election, and before any waiter and the holder's renewal, still takes the lock.
`expect_failure_new_writer_overtakes_a_holder_after_an_election` shows that. The overtaken holder's next renewal takes the lock again, although its commit must fail, and so delays other writers until it ends.
One seed of the simulator's mode `model` met that after a transfer of leadership, as a `HeadMoved` that the model does not expect. A renewal that names its snapshot's LSN could be refused then.
