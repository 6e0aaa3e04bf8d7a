# A diff outlasted its position

**Found by** a model tester of the storage and backup fixes.

**Symptom.** With a writer and no retention, a diff failed with `position_not_retained`. It also failed beside a table with 2,000 columns and no key.

**Cause.** Each table was read on a new stream, so nothing retained the position during [the full comparison](diff-misses-moved-rows.md). The rowid exceeded
SQLite's limit on result columns.

**Fix.** Each side is read in one transaction. Such a table is read one value at a time. A `WITHOUT ROWID` table whose key has an application's own collation
still fails the diff, because the query node cannot read it.

**Test.** `keep_the_position_of_a_diff_without_retention` in `branch_diff.rs`.

**Cost.** None.

Only the tester's script covers 2,000 columns: each side's statement then needs about 20 MB, and both together exceed the test cluster's limit for a tenant.
