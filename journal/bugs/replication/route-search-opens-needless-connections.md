# A slow request searched for relays without any cut link

**Found by** `run_100_nodes`, after [chains of relays](relay-needs-two-hops.md) were added. Without a fault, a log node had 352 connections and a storage node 115.
The test's limits are 336 and 100.

**Cause.** A request that took a second started a route search, which opens a new connection to each member of the group.

**Fix.** The request first pings the members on its own connections, and searches only if one does not respond. The test is unchanged.

**Cost.** A search starts one ping timeout later.

**Later.** The counts reached 357 and 103 again. A first packet that took over 200 ms made a request probe the leader directly and through a relay, and those connections stayed for five minutes.
Probes now share the search's connections, which close after 3 to 6 s: 302 and 96. A search also opens none to the members that have just responded: 291 and 88.
