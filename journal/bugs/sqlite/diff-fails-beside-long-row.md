# A diff failed beside a row of 30 MB

**Found by** a model tester of connectors.

**Symptom.** `the response exceeds 33554432 bytes`.

**Cause.** One entry of a cursor held the whole row.

**Fix.** A second statement reads the rows above 1 MiB in chunks.

**Test.** `count_the_rows_of_changes_that_leave_pages_or_json_equal` in `branch_diff.rs`. Its rows have 3 MB, because of the test cluster's memory. Only the
tester's script has 30 MB.

**Cost.** The query node scans each table twice.
