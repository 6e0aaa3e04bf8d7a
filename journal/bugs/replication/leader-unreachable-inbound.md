# A leader that accepted no connections kept leading

**Found by** a model tester's history checker. A firewall rule blocked the log leader's port, and every request failed for as long as it stayed.

**Cause.** Heartbeats travel on connections that the leader opens, so no follower campaigned.

**Fix.** Every 2 s, a leader asks its voters to ping it. If those that cannot are a quorum without it, twice in a row, it transfers leadership to
one of them. The successor cannot reach it either, and so does not hand leadership back. Fewer voters could not elect a successor, so the leader then stays.

**Tests.** `reachability::replace_a_leader_that_accepts_no_connections` in `crates/store/replication`, which failed before the fix, and
`keep_a_leader_that_accepts_no_connections_if_the_others_are_no_quorum`.

**Cost.** A new request, `CountReachablePeers`. Each follower gets one, and sends one ping, every 2 s.
