# One position had two contents after its name was reused

Found by a model tester of the fixes to the catalog and backups.

## Symptom

`/db/acme/preview/at/P/` returned other data after `preview` was deleted and either an earlier holder of the name was undeleted, or the name was
forked again at P.

## Cause

An undeleted timeline resolved the positions at which it had been deleted. A fork point always resolves.

## Fix

An undelete into a name that another timeline had last refuses the LSNs after its head, and the times from its deletion on, up to
[that name's release](fork-positions-refused.md). No data becomes unreachable, because those positions equal the head.

No fix exists for a successor's fork point, or for the history that an undeleted branch had under another name. A client of the former `preview` and a
client of the new one send the same request for `/db/acme/preview/at/P/`, with the same tenant token. The first needs an error. The second needs the fork
point, which is the only way to undo a first commit, and after the parent's purge the only copy of that data. Its readability protects data, so it stays,
and the manual says that a position refers to the name's current branch. A token for one branch is refused by its successor.

## Rejected options

Refusing those positions breaks that undo, and the purpose of an undelete. Moving a head fork's `fork_lsn` past the deletion leaves forks at an explicit LSN.

A second review considered an alias: refuse P, and serve the fork point under the LSN of the fork's own record. But a fork at P has `fork_lsn` P, and `fork_lsn` is
readable. So these two promises alone require the second answer. The alias would also have to replace P in `head_lsn`, `Pagefork-Lsn` and the history, and a job that
commits at P, forks under its usual name and reads the fork at P would fail from its second run on.

## Tests

`refuse_positions_of_another_timeline_between_a_deletion_and_its_undelete` in the catalog's tests.
`tests/known_issues/reused_name_position_has_two_contents.py` shows the fork point.

## Cost

One range for each such undelete.

## A third review

It proposed a branch ID in the URL. That adds a second form of URL, and leaves the documented one as ambiguous as before, while removing the documented one would break every stored URL.
A caller who needs one answer already has a means that stock clients can send: a token for that branch.
