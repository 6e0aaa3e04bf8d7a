# One node answered for another

**Found by** model testers of durability and of membership, in four forms:

- Storage nodes restarted with each other's IP addresses, and DNS followed 2 s later. Several tenants became unreadable for good.
- One stale record made one storage node count as two durable replicas. The log trimmed a commit, and the loss of that disk lost it.
- The same restart of the log nodes left their partitions without a leader.
- A log node's successor listened at the old address under a new name, and the old node's drain never ended.

**Cause.** TLS proved only that the peer held the join secret. Neither the handshake nor a request named the intended node, and a
connection that carried responses was never resolved again.

**Fix.** The client names the address that it expects, the server the one that it advertises, and both close the connection unless
they match. Relays copy the handshake, so it covers relayed connections too. A `--join` entry may still be another name of a
controller: the node learns the advertised address from the refused handshake, and connects there.

**Rejected.** A node ID in each response would need a check at every caller, and Raft members and joining nodes have only addresses.
Resolving names periodically only shortens the window.

**Tests.** `addresses::refuse_another_node_on_direct_and_relayed_connections`, `count_a_storage_node_with_two_names_as_one_replica`,
`recover_after_nodes_restart_with_permuted_dns_records` and `drain_a_log_node_whose_address_reaches_its_successor` in `crates/testing/simulator/tests/faults`.
Each failed without the check.

**Cost.** Protocol version 3. The handshake takes no further round trip. `key recover` must be able to reach a controller's advertised address.
