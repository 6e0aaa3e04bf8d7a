# After a restore, the CI action reset and deleted a formerly permanent branch

Found by a model tester of suspected bugs.

## Symptom

A permanent `staging` got a TTL, and its tenant was restored or upgraded. For a Git branch of that name, the action then issued a token for it, reset it and deleted it.

## Cause

The action refused only the `ttl_origin` `update`. A restore and the upgrade from 94ad23a give `unknown`.

## Fix

The action accepts only `creation`.

## Tests

`refuse_a_restored_branch_that_was_permanent` in the `operations` tests.

## Cost

A backup does not store the origin. After a restore, the action refuses its own earlier branches until they expire or are deleted.
