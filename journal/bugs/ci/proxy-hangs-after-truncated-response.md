# The tests' proxy hung after a truncated response

## Symptom

`keep_python_transactions_atomic_while_nodes_fail` timed out once in a full run: after a query node's kill, one client reported no commit for 120 s.

## Cause

If a node failed within a response, `round-robin-proxy.js` left the client's connection open, and the Python clients have no timeout. A stub server that cuts its response shows that.
It fits the failed run, whose logs do not prove it. Repetitions did not reproduce the failure.

## Fix

The proxy closes the client's connection. The test's faults and limits are unchanged.

## Review

A model developer who had not written the change found that it removes no check, and read the streams, the forwarding and the write queue without finding a wait that does not end.
`python_failover.py` with `libsql` then ran through a proxy that lost or truncated 1,853 of 8,324 requests or responses, with 23 kills of its one query node. It committed again after each of the 284 bursts.
