# The console's history was truncated, or another branch's

Found by a model tester of the console.

## Symptom

It showed 50 entries as if they were all. After a name was reused, it showed the successor's history.

## Cause

It ignored `next_cursor`, and requested the history by name.

## Fix

A button loads older entries. After each page, the console checks that the branch still has its timeline.

## Tests

"load the older entries of a history" and "show no history of a successor" in `console/tests/dialogs.test.js`.

## Cost

One more request for each page.
