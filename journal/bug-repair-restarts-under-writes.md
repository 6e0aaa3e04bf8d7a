# A repair restarted indefinitely under heavy writes

**Found by** a model tester that read the manual.

**Symptom.** In a simulation, a segment whose copy takes two minutes was still degraded after 16.

**Cause.** The log trimmed its backlog past the copy's LSN during each copy, and the next one started from nothing.

**Fix.** After a copy that took 250 ms or more, the node copies the layers that its source has added since, up to 16 times, and installs the last result.

**Rejected.** Holding the backlog lets one slow node stop the tenant's writes.

**Test.** `finish_a_repair_during_which_the_backlog_reaches_its_limit` in `crates/simulator/tests/slow_repair.rs`.

**Cost.** One more export request after a long copy.

**Not covered.** A repair cannot finish while its segment is rewritten faster than it is copied. With compaction, writes at two fifths of the copy's rate sufficed; a test in the same file is expected to fail.
