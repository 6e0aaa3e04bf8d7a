# A log partition applied an earlier release's rules until the next cluster map

**Found by** the simulator's `faults` seed 700152, one of 241 new seeds. Later commits changed that seed's schedule, so it passes without the fix.

**Symptom.** In a new cluster, a fork of a new branch at LSN 1 failed with `PositionNotRetained`, although no other timeline had had the branch's name.
The model was right.

**Cause.** `PartitionMachine::restore_snapshot` reset `allowed_rules_version` to `RulesVersion::Initial`, and a replica calls it each time its group opens.
The leader then proposed no `SetRulesVersion` until `apply_map` ran again. Meanwhile a new partition applied records under the rules of 0.1.0, and an
upgraded one under its previous rules, contrary to [an earlier fix](../branches/upgrade-downtime-purges-expiring-branch.md). The field dates from f8399f38.

The upgrade from `Initial` calls `invalidate_name_history` for each existing tenant, which refuses exactly this position if the tenant has `last_lsn` 1.
That step of the seed is inferred, because its log does not show the rules version: the only other caller is a forced recovery, which also raises the LSN.

**Fix.** `restore_snapshot` keeps `allowed_rules_version`. It reads and replaces the state under one write lock, so it cannot lose a concurrent increase.

**Test.** `partition::tests::propose_the_allowed_rules_version_after_restoring_a_snapshot` in `crates/store/log`. It fails without the fix.

**Cost.** None.
