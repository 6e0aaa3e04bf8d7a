# A double click on a dialog's button selected the row beneath

Found by a model tester of the console.

## Symptom

After a fork, Copy URL copied another branch's URL.

## Cause

The dialog closed between the two clicks.

## Fix

A repeated click is dropped if a dialog has opened or closed since the first.

## Tests

"keep the new fork selected after a double click" in `console/tests/dialogs.test.js`.
