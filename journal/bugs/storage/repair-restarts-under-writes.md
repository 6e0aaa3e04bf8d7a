# A repair restarted indefinitely under heavy writes

**Found by** a model tester that read the manual.

**Symptom.** In a simulation, a segment whose copy takes two minutes was still degraded after 16.

**Cause.** The log trimmed its backlog past the copy's LSN during each copy, and the next one started from nothing.

**Fix.** After a copy that took 250 ms or more, the node copies the layers that its source has added since, up to 16 times, and installs the last result.

**Rejected.** Holding the backlog lets one slow node stop the tenant's writes.

**Test.** `finish_a_repair_during_which_the_backlog_reaches_its_limit` in `crates/testing/simulator/tests/slow_repair.rs`.

**Cost.** One more export request after a long copy.

## Writes at two fifths of the copy's rate

With compaction, the source then wrote layers faster than they were copied. Each further round now halves the tenant's
[write limit](overwrite-outruns-collection.md), from 128 MiB/s to 2 MiB/s, until the repair ends.
`finish_a_repair_while_writes_reach_two_fifths_of_the_copy_rate` shows it.

**Cost.** One slow replica can slow a tenant to 2 MiB/s. That floor keeps it from stopping the tenant, so a replica that cannot copy even such writes stays behind.
