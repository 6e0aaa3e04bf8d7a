# The console reset a branch from the successor of the typed source

Found by a model tester of the console.

## Symptom

The source was deleted and created again while the dialog was open, and the reset used the new branch.

## Cause

Only the proposed parent had a precondition.

## Fix

The source is looked up as it is typed, and the reset always sends `source_timeline_id`.

## Rejected options

A lookup at submission would find the successor.

## Tests

"refuse a typed source that was created again" in `console/tests/dialogs.test.js`.

## Cost

One request for each edit of the field.
