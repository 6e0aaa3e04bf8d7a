# An undelete restored a branch without its unlogged rows

Found by a model tester of branch operations. A branch or tenant that was deleted or reset within 60 s of its last session had 0 of 100 unlogged rows after its undelete.

## Cause

The removal ends the ownership at once. The owner killed the server, so the undeleted timeline began with a crash recovery.

## Fix

An instance with an unlogged relation stops cleanly before the removal. It then keeps its branch for up to 5 s, so that a pool's next login does not start it again.
The catalog first applies the record to a copy of the tenant, so a request that it would refuse or replay ends no session.

Letting the owner commit after the deletion lost, because a deleted timeline's head must not move.

## Test

`removals::keep_sessions_after_a_refused_removal` in `tests/system/postgres`. The test of the clean stop was removed with it; see below.

## Cost and limits

Such a removal waits for the stop. After 20 s it is refused with `unavailable`, while the stop continues. Each deletion and reset of a PostgreSQL branch takes one more lookup,
and a tenant's deletion one request to each query node. None of this was timed.

A removal still kills an instance if its node cannot reach the owner, or if it overtakes the instance's start. [An expiry](expiry-loses-unlogged-rows.md) has its own report.

**Later.** [Unlogged tables are stored as logged ones](../../decisions/unlogged-tables.md), so this fix and its costs are gone.
`unlogged::keep_rows_after_a_kill_and_in_forks` checks the rows after an undelete.
