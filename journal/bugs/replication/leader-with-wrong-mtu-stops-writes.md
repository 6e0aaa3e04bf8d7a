# A leader whose links dropped only large packets kept leading

**Found by** a model tester who checked a record of clients' requests. Every commit of 6 kB ended with `outcome_unknown`, and the status listed no problem.

**Cause.** Every probe of a link was a small message.

**Fix.** `Ping` has 9,000 bytes, so the probes of leaders, routes and the status fail on such a link. Replicas ping over separate connections, because a stalled one would
also hold their heartbeats and votes. Leadership returns to a preferred member only if that answers a ping. In one run of the tester's script, a commit succeeded after 3.6 s.

**Test.** `reachability::replace_a_leader_whose_links_drop_large_packets` in `crates/store/replication`. With the padding alone it failed, because the leadership returned.

**Cost.** 9 kB for each ping, which each follower sends every 2 s for each group, and one more connection to each leader.

**Second fix.** Responses are not padded, so a link that dropped only the leader's large packets went unnoticed. The leader now pings its followers too, and a transfer to the preferred member
needs a ping in each direction. That doubles the pings. `replace_a_leader_whose_large_packets_are_dropped` failed before.
