# A `recreate` that was refused for `max_branches` purged the branch

Found by a model tester of the fixes to the command line, as a case that [an earlier fix](action-recreate-loses-branch.md) left.

## Symptom

Two other jobs used the quota that the action's deletions had freed. The action failed with 429, and its branch could not be undeleted.

## Cause

The trial fork, the deletion and the fork were separate records. A rate limit, an outage or a cancelled workflow between them had the same effect.

## Fix

A fork request with `replace` is one record, `ReplaceBranch`. It checks everything, then purges the branch and forks. It needs the permissions of both
operations, which a `fork` token has for its own branches. It replaces only a branch with a TTL, whose deletion is neither restorable nor audited.
The trial fork is gone.

## Rejected options

A reset keeps the former tokens valid, and a `fork` token may not reset. Replacing permanent branches too would need an audit event.

## Tests

`replace_a_branch_atomically_at_max_branches` in the catalog's tests, and `recreate_a_branch_at_max_branches` in the `operations` tests.

## Cost

One request field and one kind of record. An older cluster refuses the action's `recreate`.
