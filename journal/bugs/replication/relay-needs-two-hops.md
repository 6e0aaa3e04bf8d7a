# Requests failed if the only reachable follower was cut from the leader

Found by a model tester of request histories. The query node reached only follower B, and B reached only follower A. Every request
failed after 10 s, although A and B were a connected majority.

**Cause.** The only relay that a request tried was the member that had named the leader.

**Fix.** A request without a response after 1 s starts a breadth-first search with pings, and adds the relayed addresses that
respond to the members that it tries. A node's requests share one search, whose result lasts 1 s. Relaying inside every connection
attempt lost: Raft and the reachability probes must see the real links.

**Test.** `partitions::reach_the_leader_through_two_relays`.

**Cost.** While a group has no reachable leader, each node with a request for it pings its members about once a second. A
request that a reachable leader holds starts no search. A slow first connection also starts one, so the
search's connections close after 3 to 6 s without use.
