# A cut link between query nodes made PostgreSQL logins abort transactions

Found by a model tester of the relays. Two query nodes reached all log and storage nodes, but not each other. Each login
through the non-owner took the branch over, and 4 of 4 open transactions on the former owner failed at `COMMIT`.

**Cause.** PostgreSQL's forwarding used only the direct link, and treated an unreachable owner as failed.

**Fix.** Logins and cancel requests call `Cluster::find_node_route`, as [Hrana's forwarding](bug-query-link-cut-aborts-transactions.md) does.
The search counts towards the 2 s after which an owner is replaced.

**Test.** `cut_link::forward_and_cancel_without_a_link_to_the_owner` in `crates/cli/tests/postgres`.

**Cost and limits.** At most one ping a second for each owner and partition. A session that was using the link when it was cut still ends.
`tests/known_issues/postgres_link_cut_ends_sessions.py` shows it.

A model tester also saw a takeover with a round trip of 250 ms to the log, and none at 190 ms. A relayed connection then misses its timeout, so the owner looks paused.
The takeover empties unlogged tables, as a crash does. A longer timeout would only move that limit, and delay every failover.
[Node leases](node-leases.md) ended that.
