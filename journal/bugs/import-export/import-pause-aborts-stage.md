# An import failed after a pause within its limit

Found by a model tester of branch history.

## Symptom

An upload that paused for 70 s failed with "stage_id=2 does not exist", although a body may stall for 90 s.

## Cause

The catalog aborts a stage after 60 s without a chunk, and nothing else showed that its holder was alive.

## Fix

`CommitBuilder` appends a `RenewStage` record every 10 s until it is dropped. The stage of a failed node still ends after 60 s.

## Rejected options

A longer timeout only moves the limit, since a slow upload takes any time to fill a chunk, and it keeps abandoned stages longer.

## Tests

`writers::keep_the_stage_of_a_writer_that_waits_for_its_next_page` in the scripted cluster faults.

## Cost

One record per 10 s for each open stage.
