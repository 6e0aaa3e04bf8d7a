# The CI action deleted a permanent branch

Found by a model tester of users' workflows.

## Symptom

While curl repeated a `DELETE`, the name passed to a permanent branch, which was deleted. The action's token could reach such a branch
too.

## Cause

The action checked the TTL with one request, and acted by name with another.

## Fix

The deletion and the token's creation send `tenant_id`, `branch_id` and `has_ttl=true`.

## Rejected options

`timeline_id` does not notice the removal of the TTL.

## Tests

`refuse_a_permanent_successor_of_the_branch` in the `operations` tests.
