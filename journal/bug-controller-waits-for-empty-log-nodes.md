# Controllers and emptied log nodes waited for each other

**Found by** a model tester of [the fix for old maps](bug-stale-map-revives-former-controllers.md), which caused it. A power loss destroyed two of
three log disks and one of three controller disks. No controller was elected, so the log's `--force-recovery` never completed.

**Cause.** Beside an empty controller, the others waited for the maps of most log nodes of a partition. An emptied log node gets a map only from a leader.

**Fix.** It also suffices that every replica of the partition has reported, with or without a map. No further evidence can arrive from them.

**Test.** `controllers::elect_a_controller_beside_an_empty_one_when_most_log_disks_are_empty` in `crates/node`, which failed before the fix.

**Cost.** Former controllers can again be revived from an old and an empty disk if most log disks of a partition are lost too, and no node that
reports has a later map. That is beyond the bounds of the log.
