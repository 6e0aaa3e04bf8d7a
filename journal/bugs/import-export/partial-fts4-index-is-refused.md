# An import called a partial FTS4 index corrupt

**Found by** a model tester of the connectors. [The first fix](import-accepts-corrupt-fts4-index.md) accepted corrupt indexes, and was undone.

**Cause.** FTS4's check expects every row of external content in the index.

**Fix.** After a mismatch, the command copies the index to `temp`, with the rows that `%_docsize` lists, and runs
SQLite's check there. Comparing `fts4aux` tables lost, because they show neither row IDs nor prefix indexes.
A view of those rows failed: it needs a `rowid` column, which an FTS4 table without a column list then indexes.

**Cost.** A temporary copy of that index and its rows, and a second check of the other tables. A partial index with `matchinfo=fts3` has no list of its rows, and is still refused.

**Test.** `full_text::import_a_partial_fts4_index_unless_another_table_is_corrupt` in the transfer tests failed without the fix.
