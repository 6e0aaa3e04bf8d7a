# Every diff failed beside a table with an application's collation

**Found by** a model tester of the diff. One `WITHOUT ROWID` table whose key had the program's own collation made every diff of rows fail.

**Cause.** SQLite plans no scan of such a table without its collation.

**Fix.** The diff walks that table's B-tree through the route for pages, and hashes its records. A placeholder collation on the query node lost, because a pooled connection would keep it for later writes.

**Test.** `import::compare_imported_tables_whose_key_needs_the_application`.

**Cost.** One request for each page of such a table. The diff still fails, and names the table, if its columns differ between the sides.
