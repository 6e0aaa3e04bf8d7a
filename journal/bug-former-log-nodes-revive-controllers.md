# Removed log nodes revived the former controllers

**Found by** a model tester of the fixes to moves and leaders.

**Symptom.** Machines A, B and C each ran a controller and a log node. B and C were replaced, and C was emptied. After a power loss, all three booted
before their successors, A from a disk that preceded the move. They formed a quorum, and the tenants created since were lost. With A's log node rolled back too,
a new tenant read a lost one's row.

**Cause.** The controllers judge the log nodes' reports by the replicas in the reporter's own map, which can be old.

**Fix, for emptied log nodes.** A report without a map [no longer counts](bug-controller-waits-for-empty-log-nodes.md).
`controllers::elect_no_controller_beside_an_empty_one_when_most_log_disks_are_empty` in `crates/node` has the steps of a test that required the election before.

**Open, for a rolled-back log node.** A's and B's old maps are a majority of the old partition. To A, B and C this equals a power loss before the move
that destroyed C's disks, after which they must serve without an operator. Requiring a map from every replica would make that case wait forever. Requiring most
storage nodes' maps too would help only where those run on other machines, and has not been built. `tests/known_issues/former_log_nodes_revive_controllers.py` shows it.
