# A reset from a cycle of parents stalled its partition

Found by a model tester of the fixes to the command line.

## Symptom

With 40,000 branches, each reset from a branch in a cycle of parents cost every log node 7 ms of CPU time, and delayed other tenants'
reads. A reset from a grandchild whose parent was deleted changed the branch's parent, and an undelete then closed the cycle.

## Cause

`has_ancestor` took up to one step per live branch, inside the state machine, and followed only live parents.

## Fix

It takes at most 64 steps, and also follows deleted parents. `infer_parent_ids` makes one pass over the timelines, instead of inspecting
up to 64 ancestors of each.

A reset from a descendant still changes the parent if the descendant is more than 64 generations away, or if a branch between them cannot
be found: it was purged, or it was reset and then lost its name to an undelete or to a later restorable timeline.

## Rejected options

Cycle detection does not bound a long chain. An index by branch ID costs memory for every branch.

## Tests

`inspect_at_most_64_ancestors_of_the_source` and `keep_the_parent_after_a_reset_from_the_child_of_a_deleted_child` in the catalog's tests.
