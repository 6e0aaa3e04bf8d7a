# A diff missed an exchange of two tables

**Found by** a model tester of connectors.

**Symptom.** Two `WITHOUT ROWID` tables exchanged their names. The diff reported no difference.

**Cause.** Such a table was skipped if the schema's text and all index pages were unchanged.

**Fix.** No table is skipped.

**Test.** `count_the_rows_of_changes_that_leave_pages_or_json_equal` in `branch_diff.rs`.

**Cost.** See [moved rows](diff-misses-moved-rows.md).
