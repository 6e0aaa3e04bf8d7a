# A replaced timeline was purged before its `restorable_until`

Found by a model tester's checker of recorded requests. No release had it.

## Symptom

A branch was reset, the retention was shortened, and the branch was deleted. The replaced timeline was purged with it, days before its listed deadline.

## Cause

The end of a deleted branch's retention period purged its replaced timelines, as the end of a TTL does.

## Fix

Only a TTL or an explicit purge takes them along.

## Rejected options

Listing the earlier deadline would still let a plain deletion shorten the time for undoing a reset.

## Tests

`branch_identity::keep_a_replaced_timeline_beyond_the_shorter_retention_of_its_deleted_branch` in the catalog's tests.

## Cost

None. It is part of the third version of the catalog's rules.
