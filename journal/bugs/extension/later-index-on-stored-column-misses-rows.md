# An index that is created later on a stored column misses rows

**Found by** a model tester of [the fix for existing indexes](update-corrupts-index-of-stored-column.md). SQLite 3.40.1 stored `round(price, 2)`, through the
extension or in an imported file. After `CREATE INDEX` and an `UPDATE` of another column through Hrana, the index missed the row.

**Cause.** Only existing indexes were checked. `CREATE INDEX` reads the stored values, and an `UPDATE` computes them again without maintaining the index.

**Fix.** Before a query node runs `CREATE INDEX`, it runs the import's comparison of the stored values with their expressions. If one differs, the statement
fails before it changes anything, and names the `UPDATE` that computes the values again. Running that `UPDATE` implicitly would fire the table's triggers.

**Cost.** An index on a stored column that is not portable needs one more scan of the table for each such column. That was not timed.

An extension with the query nodes' version of SQLite gets the same comparison at the commit of a new index. It therefore parses the schema at that
commit instead of at its next transaction.

**Still open.** From reading, that comparison misses a transaction of the extension that creates the index and then updates every differing row.

**Test.** `execution::refuse_an_index_on_stored_values_that_differ_from_their_expression` in the engine tests failed without the fix.
`indexes::allow_every_index_in_shipped_library` in the extension tests covers the extension.
