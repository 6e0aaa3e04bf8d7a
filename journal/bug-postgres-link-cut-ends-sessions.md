# A cut link between query nodes makes PostgreSQL logins abort transactions

Open. Found by a model tester of the relays. Two query nodes reached all log and storage nodes, but not each other. Each login
through the non-owner took the branch over, and 4 of 4 open transactions on the former owner failed at `COMMIT`.

**Cause.** From reading, not traced: PostgreSQL's forwarding uses only the direct link, and treats an unreachable owner as failed.

**Possible fix, not attempted.** Call `Cluster::find_node_route` before a takeover, as
[Hrana's forwarding](bug-query-link-cut-aborts-transactions.md) does before a request.

**Script.** `tests/known_issues/postgres_link_cut_ends_sessions.py`.
