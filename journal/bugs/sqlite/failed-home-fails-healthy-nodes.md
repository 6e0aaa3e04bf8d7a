# One query node's fault failed the requests of healthy nodes

Found by model testers of commits and of node faults.

## Symptom

A node that was cut from the log, was paused or had a stalled disk failed the SQLite requests that healthy nodes forwarded to it as their branch's home: 200 of 200 reads in one case.
A forwarding node that got SIGTERM also exited during its client's open transaction.

## Cause

A node's own report decided whether others depended on it, and the report checked a fixed list of faults. A forwarded write also has an unknown outcome if its home pauses, however soon that is detected.

## Fix

Forwarding to homes is deleted. A node forwards only the requests of a stream that another node holds.
A node that reaches no log node also fails `/healthz` and gets no new fork, like one that reaches no storage node.

## Tests

`deployment::home_nodes::fail_no_request_when_the_homes_are_*` replace two tests that accepted errors, and fail without the change.
`deployment::query_nodes::fail_the_health_check_while_no_log_node_is_reachable`.

## Cost

Writes to one branch through several nodes take turns with its lock, over HTTP as over WebSocket. Behind a load balancer, every node caches every tenant's pages.
The metric `pagefork_requests_forwarded_to_home` is gone. Each query node pings a log node twice a second.
