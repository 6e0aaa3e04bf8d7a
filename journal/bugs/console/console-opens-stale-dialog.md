# The console opened the dialog of a branch that was no longer selected

Found by a model tester of the console.

## Symptom

While `/usage` was slow, Delete on a second branch opened the first one's dialog.

## Cause

The first action continued, and the second was ignored.

## Fix

Another selection or action aborts the one that is loading.

## Tests

"open the dialog of the last pressed button" in `console/tests/dialogs.test.js`.
