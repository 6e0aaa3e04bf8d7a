# Suspected bugs of replication and the controller

Model reviews of the code suspected these. Each was tried on simulated nodes or in the model, not on real processes.

| Suspicion | Result | Test |
|---|---|---|
| Entries are dated in the past after a suspension | Repeated, and [fixed](suspension-dates-entries-in-the-past.md) | `date_no_entry_before_its_proposal_after_a_suspension` |
| An I/O error on a snapshot or an entry is retried for ever | Repeated, and [fixed](../storage/unreadable-replica-is-never-replaced.md) | `replace_a_replica_that_cannot_read_its_snapshot_or_entries` |
| A forgotten vote allows two leaders in one term among five replicas | [Fixed earlier](rolled-back-replica-counts-in-quorum.md). The model finds two leaders under the rule of 35b8736, and none under the current one | `find_the_violations_of_each_weaker_rule`, `stay_safe_with_two_old_disks_among_five_voters` |
| A late answer to `CheckRemoval` erases the only voter | [Fixed earlier](erased-learner-stops-log.md). It does not repeat with any of 30 delays | `keep_a_new_sole_voter_whose_member_list_omits_it` |
| Partition IDs are reused after the controller's forced recovery | [Fixed earlier](controller-recovery-strands-newer-nodes.md). The next partition's ID exceeds the lost one | `readmit_nodes_and_skip_partition_ids_after_a_forced_recovery` |
| `cluster remove` applies although it was refused | [Fixed earlier](../../decisions/simulator.md). A copy that a paused relay holds [gets the same refusal](../branches/removal-ignores-idempotency-key.md) | `apply_no_late_copy_of_a_refused_removal` |
