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

**Test.** `tests/known_issues/deleted_rows_stay_in_export.py`, an expected failure.
