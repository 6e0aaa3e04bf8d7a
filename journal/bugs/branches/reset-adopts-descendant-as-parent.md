# A reset made a descendant or a restored copy the parent

**Found by** a model tester of suspected bugs. `staging` was reset from a grandchild behind an expired or renamed branch, or a reset of it was undone. Its next
reset without a source took that branch's rows instead of those of `main`. A reset also missed a live parent that had been reset and then undeleted under another name.

**Cause.** A failed search for the source's ancestors counted as proof that it was no descendant. Branches had no index by ID, and nothing linked a restored copy to its branch.

**Fix.** A source becomes the parent only if its parents lead to a root or a common ancestor. Live branches have an index by ID, which is rebuilt from a snapshot.
An undelete of a replaced timeline records its original branch, and a reset of that branch from the copy restores the copy's parent.

**Rejected.** Making the copy a child of its branch would lose the copy's own parent. Recognizing it by `created_at` fails for two forks in one log entry.

**Tests.** `parents::keep_the_parent_if_the_source_may_be_a_descendant`, `restore_the_parent_when_a_reset_is_undone` and `find_a_parent_that_was_reset_and_renamed` in
`crates/store/catalog`. The simulator's model no longer excuses a missed parent.

**Cost.** A new rule. A reset from an unrelated branch behind a purged one keeps the parent too. A copy that was undeleted before the upgrade, or restored from a backup,
counts as an ordinary branch.

## A regression of the first fix

A model tester of that fix found that a reset from an unrelated branch kept the old parent if one of the source's ancestors had expired, so the
next reset without a source copied the wrong rows. The fix had counted every inconclusive search as a descendant. The search now continues
through the timelines' links, which outlive a purge, and its bound rose from 64 to 1,024 steps. `adopt_a_source_whose_parent_is_removed`,
`restore_a_parent_whose_parent_is_purged` and `adopt_a_source_with_many_ancestors` failed before, and pass now.
