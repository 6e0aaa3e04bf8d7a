# A leader without a quorum kept the majority from electing another

**Found by** a model tester of membership. The leader reached one of four followers, or its round trips took 360 ms. Every commit failed while that lasted.

**Cause.** The leader refused proposals without its lease, but went on sending heartbeats. A follower that receives them refuses pre-votes.

**Fix.** After 3 s without a lease, a leader sends no heartbeats for 1.5 s, and repeats that cycle.

**Option that lost.** `openraft`'s `quorum_loss_probe_interval`, which was read and not run. It falls silent as soon as the lease of 300 ms
expires, so every such stall would cost an election and the partition's locks.

**Tests.** `reachability::replace_a_leader_that_reaches_only_a_minority` and `replace_a_leader_whose_round_trips_exceed_its_lease` in
`crates/store/replication`. Both failed before the fix.

**Cost.** A quorum that returns during the pause can wait for up to 1.5 s more.
