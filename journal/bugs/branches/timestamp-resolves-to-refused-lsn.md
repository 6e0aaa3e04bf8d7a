# A timestamp resolved to an LSN that was refused

Found by a model tester of the core.

## Symptom

An export at a time between a reset and the next commit reported the LSN of a commit on the replaced timeline. A fork at that LSN gave 410.

## Cause

A timestamp resolves to the tenant's last commit, which can lie between a timeline's fork point and its creation.

## Fix

Such a timestamp resolves to the fork point, which has the same data.

## Rejected options

The LSN of the creation leaves retention, which the fork point never does.

## Tests

`branch_identity::resolve_a_timestamp_to_an_lsn_that_can_be_requested` in the catalog's tests.

## Cost

None. It is part of the second version of the catalog's rules.
