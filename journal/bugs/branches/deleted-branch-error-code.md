# A deletion gave open transactions the wrong error

Found by a model tester of branch history.

## Symptom

After its branch was deleted or purged, a transaction's statements failed with `branch_not_found`. After an undelete it could commit.

## Cause

A transaction looked its branch up by name, passed that lookup's error on, and otherwise compared only timelines.

## Fix

Every later lookup of a transaction goes through `Client::check_same_branch`, which compares the timeline and its
[`undelete_lsn`](commit-reaches-undeleted-timeline.md). For a missing name it asks the log whether the timeline is purged, and returns
`position_not_retained` or `timeline_replaced`.

## Rejected options

Sending the expected timeline with every lookup enlarges the most frequent request for a rare error.

## Tests

`branch_changes::report_a_deletion_to_open_transactions` and `refuse_open_transactions_after_an_undelete` in the Hrana tests.

## Cost

One more lookup when the branch is missing.
