# A branch's PATCH accepted the precondition `restorable`

Found by a model tester, as a case that [an earlier fix](precondition-fields-still-ignored.md) left.

## Symptom

`PATCH` with `Pagefork-If: restorable=true` gave a branch a TTL, which makes it unrestorable, and returned 200 instead of 400.

## Cause

The catalog evaluates that condition for every record that changes a branch.

## Fix

The query node refuses the field before it appends the record.

## Rejected options

A refusal in the catalog needs a versioned rule, to replay the records that were accepted.

## Tests

`preconditions::refuse_a_deletion_that_cannot_be_undone` in the REST tests.

## Cost

None.
