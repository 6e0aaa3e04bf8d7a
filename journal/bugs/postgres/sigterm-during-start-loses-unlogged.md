# SIGTERM during a start emptied unlogged tables

Found by a model tester of a production deployment.

## How it showed

Instances became ready while their node was stopping. Some of their branches lost their unlogged rows.

## Cause

A server that was asked to stop before or during `update_indexes` was killed, and so was one whose rebuild failed.

## Fix

Every server that has started gets a fast shutdown. An instance that still waits in the start queue does not start.

## Test

`unlogged::keep_rows_after_a_stop_during_the_start` in `tests/system/postgres`.

## Cost and limits

A failed rebuild reports its error after the shutdown. A stopping node still waits only 30 s for its instances.
