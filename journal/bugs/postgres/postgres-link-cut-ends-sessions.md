# A cut link between query nodes made PostgreSQL logins abort transactions

Found by a model tester of the relays. Two query nodes reached all log and storage nodes, but not each other. Each login
through the non-owner took the branch over, and 4 of 4 open transactions on the former owner failed at `COMMIT`.

**Cause.** PostgreSQL's forwarding used only the direct link, and treated an unreachable owner as failed.

**Fix.** Logins and cancel requests call `Cluster::find_node_route`, as [Hrana's forwarding](query-link-cut-aborts-transactions.md) does.
The search counts towards the 2 s after which an owner is replaced.

**Test.** `cut_link::forward_and_cancel_without_a_link_to_the_owner` in `tests/system/postgres`.

**Cost and limits.** At most one ping a second for each owner and partition.

**Open sessions** at first still ended with their link. Now a renewal that is unanswered for 1 s starts the same search, and the pending requests are
resent on the new route. Each chunk names its offset, and the owner keeps its last response chunk, so no byte is repeated or lost.
`cut_link::continue_a_forwarded_session_after_its_link_is_cut` tests it. A connection that is reset still ends its sessions: to the owner that is
a killed node, whose locks must be released at once.

A model tester also saw a takeover with a round trip of 250 ms to the log, and none at 190 ms. A relayed connection then misses its timeout, so the owner looks paused.
The takeover empties unlogged tables, as a crash does. A longer timeout would only move that limit, and delay every failover.
[Node leases](../../decisions/node-leases.md) ended that.

A review of the change of routes stalled the direct and the relayed route in turn during `COPY` in both directions, and delivered the stalled bytes late.
All 32 MB arrived once: `cut_link::copy_each_byte_once_while_routes_alternate`. It also found a leak. The end of a session answered only one route's `WatchSession`,
so the other kept the session's buffers until its connection closed. All are now answered.
