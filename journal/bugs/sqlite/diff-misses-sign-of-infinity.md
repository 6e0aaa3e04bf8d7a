# A diff missed the sign of an infinity

**Found by** a model tester of reports.

**Symptom.** An update from `9e999` to `-9e999` was no difference.

**Cause.** Rows were hashed as JSON, in which both are `null`.

**Fix.** The diff hashes a float's bits, and reads text as bytes.

**Test.** `count_the_rows_of_changes_that_leave_pages_or_json_equal` in `branch_diff.rs`.

**Cost.** A blob is transferred in hexadecimal.
