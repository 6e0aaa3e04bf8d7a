# A batch committed, and lost the temporary table that it had just created

**Found by** a model developer, as a case that [an earlier fix](batch-hides-table-without-effect.md) left. The client's next `DELETE`
reached the permanent table of the same name.

**Cause.** The check ran after the last statement, and no error may follow a commit.

**Fix.** If that statement is a commit that follows the creation of a temporary object, the check precedes it, and a refusal rolls back.
This covers batches, `migrate()`, sequences and single statements.

**Test.** `control_statements::refuse_a_final_commit_after_a_temporary_table_that_hides_a_table` in the Hrana tests.
