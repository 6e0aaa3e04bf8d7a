# The tree showed a branch under an unrelated parent

Found by a model tester of users' workflows.

## Symptom

After the parent's name was reused and the child was reset, or after an older branch was undeleted into that name, `branch tree` and
the console showed the child under it. The console proposed it as the source of a reset, and proposed none after the real parent was
reset.

## Cause

A branch recorded only its parent's name, and the clients guessed from the order of IDs.

## Fix

A branch records `parent_id`. Data of 0.1.0 and backups have only the name, so the upgrade and a restore infer the ID: from the nearest
ancestor timeline, or else from the name and age. The latter can still choose an older branch that was undeleted into the name.

## Rejected options

Timelines alone do not identify a parent whose replaced timeline was purged.

## Tests

`keep_a_deleted_parent_after_a_reset_from_the_own_history` and `keep_a_deleted_parent_after_the_undelete_of_its_predecessor` in the
`operations` tests. `infer_the_parents_of_branches_from_version_1` in the catalog's tests. "propose only the real parent as the source
of a reset" in `console/tests/dialogs.test.js`.

## Cost

One optional ID for each branch, in memory and in the snapshot.
