# A writer that disconnects as it begins to wait gets the lock afterwards

**Found by** a model tester of commits. A client disconnected 1 ms after its `BEGIN IMMEDIATE`, and the next writer waited for the 3 s of a lock's lease.

**Cause.** Dropping the wait sent `ReleaseLock` at once. It overtook the request, which then joined the leader's queue.

**Fix.** A cancelled request continues as a task that owns the lock, for at most 1 s, so the release follows it.

**Cost.** The departed waiter keeps its position for that second. If it gets the lock, the next writer waits for one more round trip.

**Test.** `cancelled_writers::release_a_lock_that_is_granted_to_a_cancelled_waiter` in the engine tests failed without the fix.
