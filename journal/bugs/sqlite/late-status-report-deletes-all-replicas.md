# A late status report counted a deleted replica as complete

**Found by** a model tester of deletion.

**Symptom.** Three drains were started and cancelled while one response of each node was 3 s late. No copy of the database remained.

**Cause.** The leader checked only that the node was a replica when its response arrived. Since the report was made, the node had been dropped, had deleted its copy, and had been added again.

**Fix.** The sender notes each segment's placement epoch before it sends the request. Moves and trims count a report only in that epoch. The node is a replica for the whole epoch,
so no removal that begins after the report can succeed. This also covers a cursor that outlives its node's membership.

**Rejected.** Discarding such a report altogether: delivery needs it to rewind the cursor after a failed batch.

**Test.** `ignore_a_report_from_before_a_replica_was_dropped_and_added_again` in `crates/testing/simulator/tests/faults/segment_replicas.rs`.

**Cost.** After each change of a placement, the next step or trim waits for new reports, which are requested every 500 ms.
