# The console read the TTL `7d` as 7 hours

Found by a model tester of the console.

## Symptom

The fork was purged after 7 hours.

## Cause

Chromium drops letters that are typed into a number input.

## Fix

The field is a text input that accepts only a whole number.

## Tests

"refuse a TTL that has a unit" in `console/tests/dialogs.test.js`.
