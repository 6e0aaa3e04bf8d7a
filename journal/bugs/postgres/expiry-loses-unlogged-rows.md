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

## What remains

The rows are lost if the stop takes over 4 s, as in `tests/known_issues/expiry_loses_unlogged_rows.py`, or if the TTL is set too late for a lookup to see it.
No margin suffices, because a write quota or an outage can delay a stop without a limit, and the catalog refuses the owner's commits from the expiry on.
An exact fix is a new rule of the catalog, by which an expiry waits for a running owner. It was not built.
