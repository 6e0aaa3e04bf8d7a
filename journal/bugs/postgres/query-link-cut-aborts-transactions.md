# One cut link between query nodes failed HTTP transactions

Found by a model tester of request histories. Each `COMMIT` that a load balancer sent across the link failed, and its transaction
kept the write lock for 10 s.

**Cause.** Forwarding used only the direct link, and took an unreachable node for a failed one.

**Fix.** The forwarding node first searches for a route, with the tenant's log nodes as relays. The request is still sent once, so
its errors mean what they did. Relaying only after a failure lost: a request on a silent connection has an unknown outcome, and
cannot be repeated.

**Test.** `cut_link::commit_through_a_query_node_that_cannot_connect_to_the_owner_of_the_stream`.

**Cost.** About once a second, forwarded requests wait for a ping. If the other node is silent, they wait for the search's
timeouts: 200 ms for direct pings, and 500 ms for relayed ones.

**Open.** A request within 1 s of the cut can still use the direct link, and gets `outcome_unknown`. From reading: PostgreSQL's
forwarding to an owner uses only the direct link. `cluster status` does not list links between query nodes.
