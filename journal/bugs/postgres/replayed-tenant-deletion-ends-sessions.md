# A repeated deletion of a tenant ended its successor's sessions

Found by a model tester of the PostgreSQL fixes. A tenant was deleted with an `Idempotency-Key`, and its name was reused. The repeated request deleted nothing,
but ended the new tenant's sessions on branches with unlogged tables.

## Cause

The [clean stop before a removal](undelete-loses-unlogged-rows.md) resolved the name before the controller recognized the key. Only a branch's removal checked its key first.

## Fix

A deletion whose key the controller already knows stops no instance. That costs a deletion with a key one more request to the controller.

## Test

`removals::keep_sessions_after_a_replayed_tenant_deletion` in `tests/system/postgres`.
