# A relay's crash aborts forwarded transactions

**Found by** a model tester of the relays. The link between two query nodes was cut, and the log node that relayed between them
was killed. Forwarded statements got `TRANSACTION_ABORTED` after 2 and 5 of 9 kills, although two other relays worked.

**Cause.** A route search's result is cached for 1 s (`RESULT_TTL`). `forward_request` tries only that route, and its caller
treats `Unavailable` as a failure of the stream's node.

**Fix.** `find_node_route` pings a relayed route before it returns it. If that fails, it searches without that route's relays, and keeps the route only if
there is no other. PostgreSQL's forwarding uses the same function. Retrying after `Unavailable` lost: each caller would need it, and a relay that is silent
gives an unknown outcome instead.

**Cost.** One round trip for each relayed request. Direct routes are unchanged. A relay that fails during a request still fails that request.

**Test.** `partitions::replace_the_cached_route_of_a_crashed_relay` in the node's fault tests failed without the fix.
