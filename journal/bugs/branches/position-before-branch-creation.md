# A position from before a branch existed returned other data

Found by a model tester of branch history.

## Symptom

`preview` was written at LSN P, deleted, and forked again from an idle `main`. A read or fork of `preview` at P, or at that time, returned the data of `main`.

## Cause

The positions between a timeline's fork point and its creation were refused only if a reset had created it.

## Fix

They give 410 if the name [may have had another timeline](fork-positions-refused.md) then. The fork point stays readable.

## Rejected options

Refusing them on every timeline broke forks between the entries of a history.

## Tests

`branch_identity::refuse_positions_of_a_former_branch_with_the_same_name` in the catalog's tests. The simulator now requires the refusal of such an LSN.

## Cost

A request for a fork's data at such a position must name the parent.
