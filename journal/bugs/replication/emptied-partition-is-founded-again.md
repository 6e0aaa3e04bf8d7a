# A partition that had lost every disk restarted empty

**Found by** a model tester of membership. All log nodes restarted on empty directories. Every tenant then gave `tenant_not_found`, and
the cluster reported that it was healthy.

**Cause.** Members founded a group whenever all of them were empty. Nothing outside the group recorded that it existed.

**Fix.** The map lists the partitions that have not reported a leader yet. Log nodes found only those, and tenants go only to the others.
After an upgrade, the controller marks every partition with tenants before it answers a heartbeat. `--force-recovery` on the emptied members
founds the partition again, without its tenants.

**Rejected.** Marking a partition when it receives its first tenant would forbid the founding of one that has not started yet.

**Test.** `bootstrap::never_found_a_partition_again_on_emptied_log_nodes` in `crates/testing/simulator/tests/faults`, which failed without the fix.

**Cost.** One more change of the map for each new partition.
