# A batch created a temporary table that was lost at once

**Found by** a model tester of the [earlier fix](bug-temp-schema-prefix-lost.md). `batch(["CREATE TABLE temp.t ..."])` succeeded, and the
client's next statement used the permanent `t`.

**Cause.** The check looked only at a batch's last step, which is a skipped `ROLLBACK`, and `COMMIT` counted as a use of the table.

**Fix.** It applies to the last step that runs, and a `COMMIT` that changes nothing on the branch is no use. A batch that also
commits to the branch is still accepted, because no error may follow a commit.

**Test.** `control_statements::refuse_a_batch_whose_only_effect_is_to_hide_a_table` in the Hrana tests. The fix has no cost.
