# A crash undid a confirmed key rotation

**Found by** a model tester of the operator's tools. Every node was killed right after `key rotate admin`, and all but the controllers
restarted. The old admin token worked again, and the new one was refused.

**Cause.** Log nodes confirmed keys from memory, before they had written the map. A failed write was not repeated. A majority also sufficed,
so one absent node and one rolled-back disk could form a majority with the old keys.

**Fix.** A log node reports the version of the keys that it has synced, and repeats a failed write at each heartbeat. A change is confirmed
once a majority of each partition has synced it, and [a rolled-back disk counts in no majority](../replication/key-retire-needs-every-log-node.md).

**Rejected.** Reading from every replica instead would refuse all tokens while the controller and one log node are down.

**Test.** `rotation::confirm_a_rotation_only_once_a_log_majority_has_stored_it` in `tests/system/api/access`. Its first version, with one unwritable node, failed without the fix.

**Cost.** While most replicas of a partition cannot write, a rotation applies but returns `"confirmed": false`, and `key retire` returns `outcome_unknown`.
