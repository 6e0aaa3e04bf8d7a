# A route search found no relay over slow links

**Found by** reading, after [the cut-link tests failed](../replication/cut-link-tests-fail-under-load.md).

**Symptom.** With simulated round trips of 80 ms, a query node found no route to one from which it was cut. A PostgreSQL login then takes the branch over.

**Cause.** A relay had 200 ms to answer a ping, including the setup of the connection. Requests to leaders repeat the search, but forwarding runs it once.

**Fix.** If neither the target nor any relay responds, the search pings them up to twice more, on the same connections. It then allows 1.5 s for a relayed ping.

**Rejected.** Longer timeouts for every search would delay each takeover from a paused owner.

**Test.** `find_a_relayed_route_over_slow_links` in `crates/testing/simulator/tests/faults/partitions.rs`, with round trips of up to 140 ms and no TLS.

**Cost.** By the timeouts, a node that reaches no relay searches 0.4 s longer. One whose relays are all slow takes over from a silent owner up to 1.3 s later.

**Limit.** A relay that is slower than these timeouts still counts as absent, because it cannot be told from a paused owner.
