# A forced recovery from a log without a bootstrap ID locked out newer nodes

**Found by** a model tester of the founding fixes. The surviving controller had been down since the upgrade. After the recovery it refused six
storage nodes, and up to 14 of 40 tenants were unreadable.

**Cause.** The recoveries of earlier releases must replay unchanged, so they neither [readmit nodes nor skip partition IDs](controller-recovery-strands-newer-nodes.md).
The controller recognized them by the missing bootstrap ID, which a new recovery of an old log lacks too.

**Fix.** The entry itself says which release wrote it: its batch ID is 1, where earlier releases wrote 0.

**Rejected.** Applying both rules when the bootstrap ID arrives. A partition that is created before then would reuse a lost ID.

**Test.** `readmit_only_the_nodes_that_a_forced_recovery_lost` in `crates/store/controller/src/state/tests.rs`, which failed without the fix.

**Cost.** None.
