# A batch created a temporary table that was lost at once

**Found by** a model tester of the [earlier fix](temp-schema-prefix-lost.md). `batch(["CREATE TABLE temp.t ..."])` succeeded, and the
client's next statement used the permanent `t`.

**Cause.** The check looked only at a batch's last step, which is a skipped `ROLLBACK`, and `COMMIT` counted as a use of the table.

**Fix.** It applies to the last step that runs, and a `COMMIT` that changes nothing on the branch is no use. A batch that also
commits to the branch needed [a later fix](committing-batch-loses-temporary-table.md).

**Test.** `control_statements::refuse_a_final_commit_after_a_temporary_table_that_hides_a_table` in the Hrana tests. The fix has no cost.
