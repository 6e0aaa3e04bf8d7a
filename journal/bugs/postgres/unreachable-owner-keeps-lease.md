# A query node that accepted no connections kept its branches

**Found by** a model tester. The owner could open connections, so it renewed its lease, and logins through every other node failed for as long as the fault lasted.

**Fix.** A node that cannot forward a login names the owner in its next renewal, and the leader tells the owner. The owner then connects to itself through each of the
partition's log nodes. If it reaches most of them, and none of them reaches it, it stops renewing, as it does without storage.

The owner decides because neither of the others can be trusted: the complaining node may be the one that cannot connect, and the leader's own pings fail when the leader is lossy.

**Test.** `replace_a_reported_owner_only_if_no_log_node_can_connect_to_it` in the simulator's `node_leases.rs`.
