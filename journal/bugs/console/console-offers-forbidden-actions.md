# The console offered a `fork` token actions that fail

Found by a model tester of the console.

## Symptom

With a token for any parent, it showed Expiry and Delete on every branch.

## Cause

The API did not say which branches the token had created.

## Fix

A branch has the field `may_delete`, from the catalog's own permission check.

## Rejected options

Returning the creator would disclose token IDs.

## Tests

"offer a fork token Expiry and Delete only on its own forks" in `console/tests/dialogs.test.js`.
