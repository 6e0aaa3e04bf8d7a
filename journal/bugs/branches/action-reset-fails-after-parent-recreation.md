# The action's reset failed once its parent had been recreated

**Found by** a model tester of the connectors.

**Cause.** The reset had no source, so it used the former parent's ID, although the action's input names a branch.

**Fix.** The action sends that input as the source.

**Test.** `reset_from_a_recreated_parent` in `tests/system/api/operations`.
