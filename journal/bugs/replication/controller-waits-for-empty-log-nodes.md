# Controllers and emptied log nodes waited for each other

**Found by** a model tester of [the fix for old maps](stale-map-revives-former-controllers.md), which caused it. A power loss destroyed two of
three log disks and one of three controller disks. No controller was elected, so the log's `--force-recovery` never completed.

**Cause.** Beside an empty controller, the others waited for the maps of most log nodes of a partition. An emptied log node gets a map only from a leader.

**First fix, undone.** A report from every replica of the partition sufficed, with or without a map. Removed and emptied log nodes then
[revived former controllers](former-log-nodes-revive-controllers.md) within the fault bounds, which is worse.

**Result.** The loss of two log disks is beyond the bounds, so waiting is right. The controllers' message and the manual now say that they need
`--force-recovery` too, which the tester ran successfully.
