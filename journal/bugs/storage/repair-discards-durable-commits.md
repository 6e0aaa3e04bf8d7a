# A repair discarded commits that the replica had reported as durable

**Found by** a model tester of deletion.

**Symptom.** With one node down, a second repaired a corrupt block over a slow link while a client committed. The third then lost its disk, and the commit was gone.

**Cause.** During the copy, the damaged replica flushed and reported new records, and the log trimmed them. The older copy then replaced them.

**Fix.** A copy must reach the replica's applied LSN at its start, and the replica reports no higher durable LSN until the copy ends. Whatever the copy replaces is therefore
still in the backlog, or durable on two other nodes.

**Rejected.** Refusing an older copy never ends for a segment that is written steadily. Locking the segment during the copy would block the batches of other segments that wait for its lock.

**Test.** `lower_no_reported_durable_lsn_in_a_slow_repair` in `crates/store/storage/tests/node/reports.rs`.

**Cost.** The segment's backlog can grow during the copy.
