# Replaced timelines outlived their purged branch

Found by a model tester of branch history.

## Symptom

After a branch had expired, or was undeleted under a new name and purged, `undelete` still restored the data from before its resets.

## Cause

An expiry purged one timeline. A purge searched for replaced timelines under the branch's current name, but they keep the name that they had.

## Fix

The catalog indexes replaced timelines by branch ID. A purge, an expiry, the end of a deleted branch's retention and a forced recovery all
remove them with the branch. Those that an earlier release left behind stay until their retention ends, because an upgrade deletes nothing.

## Rejected options

Renaming the replaced timelines at an undelete changes the name under which a user finds them.

## Tests

`purge_replaced_timelines_when_their_branch_expires` and `purge_replaced_timelines_with_a_renamed_branch` in the catalog's tests.

## Cost

One index entry for each replaced timeline, in memory and in the snapshot.
