# Removed log nodes revived the former controllers

**Found by** a model tester of the fixes to moves and leaders.

**Symptom.** Machines A, B and C each ran a controller and a log node. B and C were replaced, and C was emptied. After a power loss, all three booted
before their successors, A from a disk that preceded the move. They formed a quorum, and the tenants created since were lost. With A's log node rolled back too,
a new tenant read a lost one's row.

**Cause.** The controllers judge the log nodes' reports by the replicas in the reporter's own map, which can be old.

**Fix, for emptied log nodes.** A report without a map [no longer counts](controller-waits-for-empty-log-nodes.md).
`controllers::elect_no_controller_beside_an_empty_one_when_most_log_disks_are_empty` in `crates/store/node` has the steps of a test that required the election before.

**Fix, for a rolled-back log node.** A's and B's old maps are a majority of the old partition, so the storage nodes are a second source. A controller is removed only
once most storage nodes have synced its drain, and controllers recover beside an empty disk only once half of those in the log nodes' map have reported. Draining and
lost nodes do not count. While the storage nodes stay the same and keep their disks, the two sets share a node. Its map names D or E, for which A then waits.

An emptied storage node counts as a report. Otherwise the loss of a machine with the only storage node, or beside one dead storage node, would need an operator.
The rule only adds a condition, so it permits no recovery that was refused before.

**Tests.** `revive_no_former_controllers_through_a_removed_and_a_rolled_back_log_node` and `remove_a_controller_only_after_the_storage_nodes_have_stored_its_drain`
failed before the fix. `recover_from_a_power_loss_with_an_emptied_machine_and_a_dead_storage_node` checks availability.

**Cost.** That recovery needs half of the storage nodes, and a controller's removal most of them. A controller without a leader fetches a log node's map once per version.
No format or message changes.

**Open, if half of the storage nodes are old or empty too,** as when A, B and C also run them. These executions give A, B and C the same disks and messages:

1. The power fails at time T and destroys C's disks. D and E never existed. A, B and C must serve without an operator.
2. At T, A's disks are copied and B dies. B and C are replaced, and C is emptied. After a power loss A boots from the copy, with B and C. They must not serve.

No rule can separate them before a node with a newer map responds. `tests/known_issues/former_log_nodes_revive_controllers.py` shows the second.

**Fix, for the successors' data.** The revived leader erased D and E, because both histories have one bootstrap ID. Each replica now keeps a history of its log: the index at which
each replica ID was added, and the time of the last forced recovery. A voter's addition is committed, so a leader of the same history has it. D and E are missing from the revived
leader's history, and refuse its reset and its removal, unless it has a later forced recovery. They also treat A as unreachable, because each log has a voter that the other lacks.
Otherwise they would elect a leader and append to A's diverged log.

| Other option (reasoned) | Why it lost |
|---|---|
| Compare log IDs | Both histories use the same terms and indexes |
| Count the forced recoveries | Two recoveries from one copy have the same count |
| Stop the revived history when D responds | It may have served for months. One old machine would then discard its commits |
| Require an operator whenever a voter is empty after a power loss | It ends the recovery from an ordinary fault, and C on an old copy still revives the group |

**Fix, for the reused tenant ID.** Each term of the controller numbers its tenants from a random start among about 3 billion, and the state keeps the used ranges. Only the founding term
starts at 1. A term that creates M tenants meets a lost term's N with a probability of about (M + N) / 3 billion. A number from the clock lost: 32 bits allow about one tenant a second.

**Tests.** `crates/testing/simulator/tests/faults/revivals.rs`, and the unit tests in `crates/store/replication/src/history.rs`.

**Cost.** The snapshot file has version 2 and the controller's state version 4. Tenant IDs no longer follow the order of creation.

**Left.** The revived history serves until the operator stops it, and its writes are lost if the other one is chosen. The history has the last 256 additions, and none that precede a snapshot of an earlier release.
