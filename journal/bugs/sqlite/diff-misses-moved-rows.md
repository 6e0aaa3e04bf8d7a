# A diff missed rows that moved to another table

**Found by** a model tester of connectors.

**Symptom.** One transaction moved all rows of a table to another. The diff reported no difference.

**Cause.** The diff read only the rows of written leaves. SQLite reused the freed leaves with the same bytes, and a commit omits a page that equals its base.

**Fix.** The mapping from pages to rows is deleted, because existing histories have such gaps. Every row is read, unless no page was written at all.

**Test.** `count_the_rows_of_changes_that_leave_pages_or_json_equal` in `branch_diff.rs`. The random test has 24 forks, and also moves rows and exchanges
tables.

**Cost.** A diff's time follows the size of the database instead of the changes. It took 268 ms for 10 GB, and now downloads both sides.
