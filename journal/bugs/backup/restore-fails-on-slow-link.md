# A restore failed on a slow link

Found by a model tester of backups.

## Symptom

A restore of 16 branches at 5 MB/s, or of one at 300 kB/s, failed with "stage_id=20 does not exist", and so did each rerun.

## Cause

A stage began before its blocks had waited for a permit and were downloaded. Nothing renewed it, and it ended after 60 s.

## Fix

The restore renews each stage every 10 s while it stages blocks.

## Rejected options

Beginning the stage after the first download leaves the gaps between later blocks.

## Tests

`overlaps::renew_a_stage_whose_chunks_are_delayed` in the backup tests.

## Cost

One record per 10 s for each open stage.
