# An imported vector index of libSQL hides its table's rows

**Found by** a model tester of applications, who followed two error messages to `--skip-integrity-check`. `SELECT count(*)` then returned 0 for a
table of 100 rows.

**Cause.** libSQL leaves the B-tree of a `libsql_vector_idx` index empty, and SQLite scans it as a covering index. The import called that general
corruption, and an upload accepted it.

**Fix.** Both refuse the file and give the `DROP INDEX` statement, also with `--skip-integrity-check`.

**Test.** `foreign_indexes::refuse_a_vector_index_of_libsql` in the transfer tests failed without the fix.
