# A `ROLLBACK TO` that never ran left its transaction open

**Found by** a model tester of [an earlier fix](failed-savepoint-rollback-commits.md). In a log outage, Python's `libsql` committed half
of a nested transaction.

**Cause.** The client sends `describe` first, which waited for a lookup, and whose failure aborted nothing. The CPU quota could likewise
refuse the whole HTTP request.

**Fix.** A transaction that has a snapshot describes control statements without a lookup. If the system fails such a description anyway,
the transaction is aborted. The CPU quota only slows an open transaction's HTTP requests of up to 128 KiB, as it does over WebSocket.
Executing a `SAVEPOINT` or a pragma in a transaction keeps its lookup, because the manual says that it fails after a reset.

**Not covered.** A request that a proxy loses aborts nothing, and no fix exists. The client's `COMMIT` then has the baton that the lost request had, so the node gets
the same bytes as from a program without that `ROLLBACK TO`, whose commit must succeed. A request that the node refuses needed [its own fix](refused-request-skips-savepoint-rollback.md).
A transaction with temporary objects or long stored SQL needed [a later fix](refused-savepoint-rollback-commits.md).

**Tests.** `set_flags_and_describe_control_statements_without_the_log`, `abort_a_transaction_whose_savepoint_cannot_be_described` and
`slow_and_then_refuse_a_tenant_over_its_cpu_quota` in the Hrana tests.
