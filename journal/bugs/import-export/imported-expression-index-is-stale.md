# An imported expression index missed rows

**Found by** a model tester of the operator's tools. With an index on `round()` that SQLite 3.40.1 had built, lookups on the
branch missed 121 of 10,000 rows.

**Cause.** The function differs between versions, and `quick_check` does not compare indexes with tables.

**Fix.** The command runs `integrity_check` in the query nodes' version of SQLite, and refuses the file with the advice to import
a dump. `REINDEX` on a copy would also have hidden real corruption. `PUT` [rebuilds such an index](uploaded-expression-index-is-stale.md). The extension [refuses
one](../extension/extension-writes-stale-expression-index.md). Nothing checks an upgrade of the bundled SQLite.

**Cost.** The check looks up every row in every index.

**Test.** `corruption::refuse_a_stale_expression_index` in the transfer tests.
