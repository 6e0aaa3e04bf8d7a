# A forced recovery of the controller lost track of moved partitions

**Found by** a model tester of the founding fixes. All three log nodes were replaced while the surviving controller was down. After the recovery,
every tenant was unavailable although no log node had failed.

**Cause.** The recovered map listed the removed nodes. Requests go only to the listed replicas, and a move needs an answer from their leader.

**Fix.** After a forced recovery, the controller asks every healthy log node about each partition that lists a failed node. If a confirmed leader
answers, its unlisted voters replace the failed nodes that are no voters. The list only states an intent, so Raft still guards every change of the voters.

**Rejected.** Taking the lists from the nodes' cached maps: a node overwrites its map with the recovered one, and the newest copy may be on a node that is down.

**Test.** `bootstrap::find_the_partitions_whose_moves_a_forced_recovery_lost` in `crates/testing/simulator/tests/faults`, for one to three replaced nodes. It failed without the fix.

**Cost.** In a cluster that has had a forced recovery, one request to each log node every 2 s for each partition with a failed replica.
The lost removals must be repeated.
