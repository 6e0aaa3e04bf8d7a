# A partial index with `LIKE` misses a blob that Debian's SQLite has written

**Found by** a model reviewer of [the allowlist](../../decisions/extension-index-allowlist.md). The extension inserted a blob into a text column, and an indexed
query through Hrana missed the row.

**Cause.** Debian builds SQLite with `SQLITE_LIKE_DOESNT_MATCH_BLOBS`, and the query nodes have the default.

**Still open.** These options were examined, the first two with Python's `sqlite3` on 3.40.1:

| Option | Result |
|---|---|
| Replace `like` and `glob` when a connection opens | The plan of `name LIKE 'ab%'` changed from `SEARCH` to `SCAN`, for every table of every such program |
| Replace them only once the branch has such an index | SQLite refused the replacement while a statement was active. One always is when a lock reveals the index, and during `ATTACH` |
| Refuse the index unless its table is `STRICT` | That refuses [Django's `startswith` conditions](extension-refuses-django-partial-index.md), and each write to their tables |
| Refuse a commit that stores a blob in that column | Not built. It misses the deletion of a blob that Hrana has stored, which leaves the index's entry |
| Refuse the index only for a library with that option | Not built. Debian's Python has it, so that also refuses Django's conditions |
| Build the query nodes like Debian | Not built. Default builds would then differ, and so would the existing indexes |

**Test.** `extension_like_index_misses_blob.py` in `tests/known_issues`.
