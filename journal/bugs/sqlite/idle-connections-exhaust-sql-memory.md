# Idle connections used up a tenant's SQL memory

**Found by** a model tester of the SQLite engine. After 1,536 branch jobs on a small database, with the default memory budget, even `SELECT 1`
on `main` got 429, and the node did not recover. After one query of each of 1,000 small tenants, a node with 256 MiB refused a 3 MB insert.

**Cause.** The pool counted a connection's allocated bytes, but the tenant was charged its reservation, which can be 128 KiB more. The tenant
reached its limit before the pool did, and only a full pool closes connections.

**Fix.** A connection gives up its tenant's reservation when it enters the pool, and takes a new one when it leaves. The pool charges the node
for the bytes that it counts, at most a quarter of SQL memory, and closes a connection for which the node has no room.

Counting the reservation in the pool lost: idle connections would still hold half of a tenant's limit.

**Test.** `pooling::leave_the_memory_of_a_tenant_to_its_statements` in the engine's tests.

**Cost.** Four more updates of the limiter for each transaction, not measured.
