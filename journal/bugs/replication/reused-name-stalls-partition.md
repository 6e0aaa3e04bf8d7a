# Deleting a much-reused name stalled its partition

Found by a model tester of the core.

## Symptom

With 80,000 restorable timelines under one name, forks and deletions of that name raised a quiet tenant's median page read to 39 and 110 ms.

## Cause

Each purge scanned the name's timelines for those of its branch, and each undelete for the last deleted one, inside the state machine.

## Fix

The catalog indexes restorable timelines by branch ID, and by name and time of deletion. Advancing the retention cutoff and removing a
timeline's history still take time proportional to the commits that they drop.

## Rejected options

Bounding the scan would miss timelines.

## Tests

`undelete_and_purge_a_reused_name_with_constant_lookups` counts the timelines that each record reads, with 2 and with 500 under the name.
The catalog's tests of purges and undeletes, and the simulator, check what the indexes return.

## Cost

Up to two index entries for each restorable timeline.
