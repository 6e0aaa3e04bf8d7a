# A failed connection emptied unlogged tables

Found by a model tester of PostgreSQL tenants.

## How it showed

A branch had stopped cleanly. One connection attempt failed while the storage nodes were paused. Afterwards its unlogged table had
0 of 1,000 rows.

## Cause

`attach_volume` forced a crash recovery if the head was still `fork_lsn` or an owner was recorded. The failed attempt had taken
the ownership and never released it. Both conditions were guesses at one question: did this timeline write the clean shutdown in
`pg_control`, or an ancestor?

## Fix

`Branch::discard_inherited_shutdown` compares `pg_control` with the same page at the fork point, which is retained for every
branch. Each shutdown writes a new checkpoint position, so the two are equal only if the shutdown is inherited. A lost response to
`AcquireOwnership`, a failed release, a takeover after the last persist and an empty commit no longer matter.

## Options that lost

- A file with the tenant and timeline IDs. Branches of earlier releases lack it and would keep the old rule with both its bugs,
  and a restore, which assigns new IDs, would empty the tables.

- Releasing the ownership after a failure. The release can fail too.

## Test

`unlogged::keep_rows_after_failed_start` in `tests/system/postgres`.

## Cost and limits

The start of a cleanly stopped fork reads one more page. No format changes.
