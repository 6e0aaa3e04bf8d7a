# After a forced recovery, a node refused its peers' maps

**Found by** a model tester of [the check of peers' maps](revival-overwrites-successor-segments.md). No release had it.

**Symptom.** A query node that was cut from the recovered controllers could not read segments that had moved to new storage nodes.

**Cause.** The recovery had lost a change that the node knew, so every later map looked like a revived one.

**Fix.** A map whose version is higher by a million is accepted. A recovery raises the version to the time in microseconds, and an ordinary change by one.
Storing the recovery's version in the map lost, because it changes a format.

**Test.** `follow_a_map_of_another_history_only_after_a_forced_recovery` in `crates/testing/simulator/tests/faults/revivals.rs`.

**Cost.** A revived history that makes a million changes passes the check too.
