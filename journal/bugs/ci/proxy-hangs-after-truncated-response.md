# The tests' proxy hung after a truncated response

## Symptom

`keep_python_transactions_atomic_while_nodes_fail` timed out once in a full run: after a query node's kill, one client reported no commit for 120 s.

## Cause

If a node failed within a response, `round-robin-proxy.js` left the client's connection open, and the Python clients have no timeout. A stub server that cuts its response shows that.
It fits the failed run, whose logs do not prove it. Repetitions did not reproduce the failure.

## Fix

The proxy closes the client's connection. The test's faults and limits are unchanged.
