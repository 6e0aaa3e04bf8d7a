# The console removed Unicode spaces from branch names

Found by a model tester of the fixes to the command line.

## Symptom

A reset from `base` followed by U+3000 used the branch `base`. Fork and Undelete changed such a name too.

## Cause

JavaScript's `trim` removes Unicode spaces, which a branch name may contain.

## Fix

The dialogs remove only ASCII spaces and tabs, which no name contains.

## Rejected options

Without any trimming, a name that is pasted with a trailing space would be refused.

## Tests

"keep a Unicode space in the source of a reset" in `console/tests/dialogs.test.js`.
