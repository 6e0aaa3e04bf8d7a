# A SQLite diff missed a changed `AUTOINCREMENT` counter

**Found by** a model tester of the operator's tools. `UPDATE sqlite_sequence SET seq = 1000` gave `No differences.`

**Cause.** The diff skipped every table whose name begins with `sqlite_`.

**Fix.** It compares the rows of `sqlite_sequence`, by `name`. That table's existence is no difference, because it outlasts the last table that uses it. The statistics of `ANALYZE` stay excluded, as on PostgreSQL.

**Test.** `branch_diff::compare_the_counters_of_autoincrement`.

**Cost.** An insert into such a table also lists an updated row of `sqlite_sequence`, as one on PostgreSQL lists its sequence.
