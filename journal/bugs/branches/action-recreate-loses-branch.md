# A refused `recreate` of the CI action purged the branch

Found by a model tester of users' workflows.

## Symptom

With a deleted parent or an invalid TTL, `recreate` deleted the branch and then failed. `create` could not renew a branch whose parent
was deleted.

## Cause

The action deleted before it validated. The catalog looked up the parent before it handled `if_not_exists`.

## Fix

`recreate` first makes and deletes a trial fork with the same inputs. `if_not_exists` compares the parent's recorded name, and does not
need the parent. [An atomic replacement](action-recreate-loses-branch-at-quota.md) later superseded the trial fork.

## Rejected options

A reset is atomic, but a `fork` token may not reset, and the former tokens would stay valid. Comparing the parent's ID in
`if_not_exists` would end the renewals of a branch whose parent was recreated.

## Tests

`keep_the_branch_when_its_replacement_is_refused` in the `operations` tests.

## Cost

`recreate` sends two more requests, and needs room for one more branch under `max_branches`.
