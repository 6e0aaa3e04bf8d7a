# The last commit had no `previous_lsn`

Found by a model tester of branch history.

## Symptom

A fork at the newest entry's `previous_lsn`, which was `null`, contained the commit that it was meant to undo.

## Cause

The catalog keeps no predecessor for an unsampled head.

## Fix

Its `previous_lsn` is its LSN minus one, which has the predecessor's data. If that position is no longer retained, a fork there gives
410.

## Rejected options

Storing the predecessor would enlarge every written timeline.

## Tests

`undo_the_last_commit_at_its_previous_lsn` in the `operations` tests.
