# One position had two contents after its name was reused

Found by a model tester of the fixes to the catalog and backups.

## Symptom

`/db/acme/preview/at/P/` returned other data after `preview` was deleted and either an earlier holder of the name was undeleted, or the name was
forked again at P.

## Cause

An undeleted timeline resolved the positions at which it had been deleted. A fork point always resolves.

## Fix

An undelete into a name that another timeline had last refuses the LSNs after its head, and the times from its deletion on, up to
[that name's release](bug-fork-positions-refused.md). No data becomes unreachable, because those positions equal the head.

The bug remains for a successor's fork point, and for the history that an undeleted timeline had before its deletion. Both must be readable, so
the request would have to name a branch ID.

## Rejected options

Refusing those positions too breaks the undo of a first commit, and the purpose of an undelete.

## Tests

`refuse_positions_of_another_timeline_between_a_deletion_and_its_undelete` in the catalog's tests.
`tests/known_issues/reused_name_position_has_two_contents.py` shows the fork point.

## Cost

One range for each such undelete.
