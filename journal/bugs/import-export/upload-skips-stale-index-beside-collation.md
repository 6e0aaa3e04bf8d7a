# An upload kept a stale index if the file used an application's collation

**Found by** a model tester of [the first fix](uploaded-expression-index-is-stale.md). After a `PUT`, a lookup missed its row. With the
collation on another table, the response called an intact file corrupt.

**Cause.** SQLite cannot compile a check that needs a missing collation or function. That error counted as a pass for one table, and as
corruption for the file.

**Fix.** Such a check now has no result. The table's expression and partial indexes are then rebuilt, except those that themselves need the
application's code. Answering "run REINDEX" lost: it fails the upload of every such file, although most are intact.

**Test.** `corruption::rebuild_a_stale_index_of_an_upload_with_an_application_collation_or_function` in the transfer tests.

**Cost.** Those indexes are rebuilt even if they are intact, and without a preceding `quick_check` of the file.
