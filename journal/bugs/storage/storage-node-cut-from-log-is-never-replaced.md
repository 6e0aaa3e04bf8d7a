# A storage node that only the log could not reach was never replaced

**Found by** a model review of [an earlier fix](../replication/relayed-heartbeat-blocks-replacement.md), and reproduced on simulated nodes.

**Symptom.** The node received no records, so its segments had two current replicas although a spare existed.

**Cause.** Only missing heartbeats made a node lost.

**Fix.** A partition's leader probes each healthy node to which delivery fails. After five minutes without a response, it plans its own segments as if that node were lost.
A move drops a replica only when all that remain are complete, so a leader that is itself cut off loses nothing.

**Rejected.** Reporting to the controller needs a rule for leaders that disagree.

**Test.** `replace_a_storage_node_that_is_cut_off_only_from_the_log` in `crates/testing/simulator/tests/faults/moves.rs`.

**Cost.** One probe per failing node every 5 to 10 s. From reading: a new leader starts the five minutes again, a new segment can have that node for a minute,
and `cluster status` counts the moves back as pending until the link returns.
