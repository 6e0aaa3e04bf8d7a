# SIGTERM emptied the unlogged tables of a paused instance

Found by a model tester of a production deployment.

## How it showed

On a node without cgroups, a tenant had just exceeded its CPU quota. After SIGTERM the node waited 30 s and exited, and the
unlogged table was empty.

## Cause

The node kept the processes stopped until their CPU debt was paid, so the postmaster never handled its `SIGINT`.

## Fix

A pause ends when the node begins to stop its instances. The CPU time is still charged.

## Options that lost

Ending the pause at every stop. A tenant could then run unthrottled by disconnecting.

## Test

`unlogged::keep_rows_of_a_paused_instance` in `tests/system/postgres` stops a node whose instance is paused. One pause lasts at most 30 s, so the
test gives the shutdown 4,000 dirty pages, whose CPU time causes further pauses. Without the fix it finds 0 of 1,000 rows.

## Cost and limits

An idle stop is still paced, within its limit of ten minutes.
