# `--safe-to-stop` approved a leader whose followers could not reach each other

**Found by** a model tester of the operator's tools.

**Symptom.** The link between two followers was cut. After the approved stop of their leader, reads failed.

**Cause.** The status counted the voters that the leader reached.

**Fix.** For each status, the ready followers probe each other. The leader is required unless one of them reaches a majority without it.

**Rejected.** Background probes would keep connections between all followers, and be seconds old.

**Test.** `refuse_the_stop_of_a_leader_whose_followers_cannot_reach_each_other` in `crates/testing/simulator/tests/faults/moves.rs`.

**Cost.** Two more round trips for a status, and 1 s while such a link is cut. A [later fix](safe-to-stop-counts-idle-stalled-disk.md) lists the cut among the cluster's problems.
