# Packet loss at the log leader deposed a healthy PostgreSQL owner

**Found by** a model tester's audit. With 8 query nodes and 15% loss on the leader's link, a lease expired in 4 of 4 runs, after 4 to 58 s, and its sessions ended.

**Cause.** All renewals of a node used one TCP connection. Four consecutive losses stall it for 3 s, while another node's renewals arrive and count as proof that the log works.
The client did send copies to the followers, but they only named the leader, and a ping on another connection showed that the leader was reachable.

**Fix.** A follower that receives such a copy tells the leader with `ForwardRenewal`, which is one small packet. A lease now lapses only if three connections stall at once.
A lossy leader also [hands over](../../decisions/slow-leaders.md).

Two other fixes were rejected by reasoning. Counting the owner's commits does not help an idle owner, and keeps the lease of one without storage. Renewing over new connections
adds handshakes exactly while the leader is slow.

**Tests.** `keep_an_owner_whose_connection_to_the_leader_stalls` and `keep_the_owners_while_log_nodes_lose_packets` in the simulator's `node_leases.rs`.

**Remains.** A log with one replica has no second path.
