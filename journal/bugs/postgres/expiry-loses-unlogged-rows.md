# An expiry discarded a running branch's unlogged rows

Found by a model, as a limit of [the clean stop before a removal](undelete-loses-unlogged-rows.md). A permanent branch got a TTL, and expired while its instance ran.
After the undelete it had 0 of 100 unlogged rows.

## Cause

The catalog expires a branch without a request, so nothing stopped the instance first.

## Partial fix

The owner looks up each running branch's TTL every 5 s. It stops an instance with an unlogged relation 4 s before an expiry that can be undone, and holds the branch as for a deletion.

## Test

`unlogged::keep_rows_after_an_expiry` in `tests/system/postgres`.

## Cost

Each running instance sends one lookup every 5 s. Such a branch's sessions end 4 s before its TTL does. A renewal in those seconds, or a query node with a wrong clock, costs it a restart and up to 5 s without logins.

## Fix

No margin sufficed, because a write quota or an outage can delay a stop without a limit. [Unlogged tables are now stored as logged ones](../../decisions/unlogged-tables.md), and the lookup, the stop and that test are gone.
