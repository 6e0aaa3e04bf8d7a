# Enter in the console's Expiry dialog removed the TTL

Found by a model tester of the console.

## Symptom

Submitting the unchanged dialog made the branch permanent.

## Cause

The field began empty, which meant no TTL.

## Fix

For a branch with a TTL, the dialog requires a new value or the choice Never.

## Rejected options

Filling in the remaining time would change the expiry by rounding.

## Tests

"keep the TTL when Expiry is submitted unchanged" in `console/tests/dialogs.test.js`.
