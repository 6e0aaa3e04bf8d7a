# The CPU quota refused a `ROLLBACK TO`, and its transaction committed

**Found by** a model developer, as a case that [an earlier fix](described-savepoint-rollback-commits.md) left. In a stream with a
temporary table, `COMMIT` stored the writes after the savepoint.

**Cause.** A request was exempt from refusal only if its baton had a recovery state and its body was at most 128 KiB.

**Fix.** Every baton that refers to a node exempts its request, which is slowed instead. Of a longer body the first field is read, where the
stock clients put the baton. A request that is lost still aborts nothing: `lost_savepoint_rollback_commits.py` in `tests/known_issues`.
No node receives a byte of it, and the next request has the baton that it would have had without it.

**Test.** `isolation::slow_and_then_refuse_a_tenant_over_its_cpu_quota` in the Hrana tests.

**Cost.** A stream with temporary objects is not refused outside a transaction either.
