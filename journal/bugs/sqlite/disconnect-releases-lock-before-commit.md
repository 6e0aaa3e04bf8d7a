# One client's disconnect makes the next lock holder's `COMMIT` fail

**Found by** a model tester of commits. A client disconnected while its commit was in flight. Another client's `BEGIN IMMEDIATE` then succeeded on the old
head, and its `COMMIT` failed with `SQLITE_BUSY`.

**Cause.** The append ran inside the request's future. Dropping it sent `ReleaseLock`, which overtook the record.

**Fix.** A cancelled append continues as a task that owns the lock, for at most 1 s. Without that bound, a departed client's commit would be repeated
for the 30 s of the log's backpressure.

**Cost.** If the append takes over a second after the disconnect, the next holder's commit can still fail. The lock then follows the promise that a
departed client releases it within a second. A caller that is not cancelled needs one allocation, and no task.

**Test.** `cancelled_writers::keep_the_lock_until_a_cancelled_commit_has_its_outcome` in the engine tests failed without the fix.
