# A move beside a one-way cut made the tenant unavailable

**Found by** a model tester of tenant moves. The target's leader could not connect to the source's nodes. The tenant gave 503 until the repair, and the cluster reported itself healthy.

**Cause.** Only the activation needs a connection from the target to the source, and it follows the commit.

**Fix.** The target sends a request to the source before the tenant is frozen, and otherwise the move is refused. Removing the 2 s timeout of the request for the decision
was tried first, and did not suffice: a log node relays only through members of the partition that it calls.

**Test.** `tenant_moves::cut_links::keep_the_tenant_if_the_target_cannot_ask_for_the_decision` in `crates/testing/simulator/tests/faults` failed before the fix.

**Second fix.** A cut that began after that request still stopped the tenant. The source now sends its decision along, so a move needs only its own connections from then on.
`serve_the_tenant_if_the_target_loses_its_connections_at_any_step` failed before that.

**Open.** If that one request fails too, the tenant waits until the target reaches the source.
