# A reset from a child made two branches each other's parent

Found by a model tester of users' workflows.

## Symptom

`staging`, reset from its fork `rescue`, became the root `staging (from a former rescue)`.

## Cause

Every reset from another branch replaced the parent.

## Fix

A reset from a descendant keeps the parent. An undelete can still close a cycle, whose root the tree labels `(from NAME)`.

## Rejected options

Never changing the parent would hide where a reset's data came from.

## Tests

`keep_the_parent_after_a_reset_from_a_descendant` and `list_each_branch_of_a_cycle_once` in the `operations` tests.

## Cost

A reset visits its source's ancestors.
