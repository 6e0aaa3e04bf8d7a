# A formerly permanent branch was purged if its TTL ended during an upgrade's downtime

**Found by** a model tester of quorums and upgrades. Under 94ad23a or earlier, a permanent branch got a TTL that ended while the cluster was stopped.
After the upgrade the branch could not be undeleted.

**Cause.** An entry applied its overdue deadlines before its commands, so the first entry after the upgrade applied up to 128 of them under the earlier
rules. A leader could also append other entries, such as its settings, before `SetRulesVersion`. So did a forced recovery, which purges every throwaway.

**Fix.** The proposer puts `StateMachine::get_upgrade_command` first in every entry until it has been applied, so no caller can precede it. A forced recovery
appends it before its marker, without advancing the time. From `RulesVersion::DurableMoves` on, that command applies before the entry's deadlines.
The entries that installed earlier versions keep their order.

**Test.** `ttl::keep_a_branch_of_version_4_whose_added_ttl_ends_during_the_upgrade` in `crates/store/catalog`. Its first case has the former order, and loses
the branch.

**Cost.** A new rules version. The leader takes the catalog's read lock once more for each entry; that was not timed.
