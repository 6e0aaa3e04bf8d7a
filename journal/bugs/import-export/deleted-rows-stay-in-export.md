# Deleted values stay in full-text indexes and statistics

**Found by** a model tester of the known issues. After a fork deleted all rows, its export contained 24 of 200 indexed addresses, and 400 occurrences of
200 full-text terms.

**Cause.** The samples in `sqlite_stat4` and the segments of a full-text index are live rows, and a commit zeros only free space.

**Still open.**

| Attempt | Result |
|---|---|
| Turn off STAT4 in each connection | Built and undone. It removed all 24 samples, but `ANALYZE` then creates another schema than the same SQLite does locally, which failed `match_local_sqlite_on_sql_features`. It also needs an unstable interface, and leaves imported samples |
| FTS5's `secure-delete` | [Tried earlier](transfer-open-defects.md): SQLite 3.40.1 then refuses the table, and the extension and exports must work with it |
| `optimize` or `ANALYZE` in each commit that deletes | Not built. Deleting one row would rewrite or read the whole index |
| Rebuild them in the export | Not built. The same token reads those tables with SQL or as raw pages |

On a cluster, `secure-delete` removed all 200 terms of an FTS5 table from the export, and SQLite 3.40.1 then failed with "invalid fts5 file format (found 5,
expected 4)". FTS3 refused that command. A plain `SELECT` on `sqlite_stat4` found the same 24 deleted samples as the export.

No fix keeps all promises. A branch must answer like unmodified SQLite, where a `SELECT` on `sqlite_stat4` or on an index's shadow tables returns these
values, so its pages must contain them. An export without them would protect nothing, because every token that can export can run that `SELECT`. It would also
differ from its branch in those tables and in its query plans, and a contentless full-text index cannot be rebuilt.

**Test.** A script in `tests/known_issues` showed it until the refusal below.

**Later.** [export-without-deleted-values.md](../../decisions/export-without-deleted-values.md) decides what was open here.

## The REST export

**Found by** a model that reviewed the recorded limits. The command removed those values, but `GET B/database` returned them without any sign.

**Fix.** The route refuses a position whose schema has a full-text table, an R-tree or a table of samples, and names it. `raw=true` accepts the values.
Cleaning on the node was not built: it would rewrite every such index in a spill file before the first byte of the response.

**Test.** `deleted_terms::refuse_a_download_that_can_contain_deleted_values`.

**Cost.** One query of the schema. A download of such a database needs the parameter, and so do the commands of earlier releases.
