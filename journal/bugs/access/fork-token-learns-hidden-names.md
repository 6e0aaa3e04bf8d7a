# An error named a branch that the token could not see

Found by a model tester of isolation.

## Symptom

A `fork` token asked for the name `customers`, and the 409 named `customers/globex-acquisition`.

## Cause

The check for nested names had no principal.

## Fix

The error names a live branch only if the token may describe it, and a deleted one only to a tenant or admin token. As with an equal name, the
refusal itself shows that some name conflicts.

## Rejected options

Never naming the branch leaves its owner to search the live and deleted lists.

## Tests

`nested_names::name_only_a_conflicting_branch_that_the_token_can_list` in the catalog's tests.

## Cost

None.
