# An uploaded expression index missed rows

**Found by** a model developer, as a case that [the fix of the command](imported-expression-index-is-stale.md) left. After a `PUT`, a
lookup missed a row.

**Cause.** The route compared no index with its table.

**Fix.** After its commit, it runs `integrity_check` on each table with a partial index, or an index on an expression or a virtual column.
If only that check fails, and the file passes `quick_check`, a further commit runs `REINDEX`. Refusing the file lost: SQL can read it only
after the commit, unless the node spools the whole upload. A table that needs the application's functions took [a second fix](upload-skips-stale-index-beside-collation.md).

**Test.** `corruption::rebuild_the_stale_indexes_of_an_upload` in the transfer tests.

**Cost.** Those tables are read back before the response. A client that reads before the response can still use the stale index.
