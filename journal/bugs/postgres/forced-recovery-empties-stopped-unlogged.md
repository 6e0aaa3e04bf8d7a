# A forced recovery emptied the unlogged tables of stopped branches

Found by a model tester of recorded histories. After a recovery that lost no entry, a cleanly stopped `main` had 0 of 100 unlogged rows.

## Cause

The recovery gives each branch a new timeline whose fork point is its head. The next start took the shutdown at that point for a parent's.

## Fix

A clean stop stores its branch's creation time in the data directory. On such a timeline, a start keeps a shutdown that has its own branch's time, so a fork that has never run is still emptied.

## Test

`unlogged::keep_rows_after_a_forced_recovery` in `tests/system/postgres`.

## Cost and limits

A branch's first clean stop writes one small file. A branch that last stopped under an earlier release lacks it, and still loses those rows.
