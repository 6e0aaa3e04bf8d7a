# `get()` of `better-sqlite3` returns a row whose commit has failed

**Found by** a model tester of the clients. At the storage quota, 40 calls of Drizzle's `insert().returning().get()` returned an ID, and 4 rows were stored.
Python's `Blob.close()` likewise succeeded after its query node was killed.

**Cause.** Both drivers commit in a call whose result they discard: `sqlite3_reset` and `sqlite3_blob_close`. The tester saw the same loss on a local file.

**No fix exists in the extension.** The last result that the driver checks is that of the first `sqlite3_step`, or of `sqlite3_blob_write`. At that time the changed pages
are only in SQLite's cache, and the VFS has seen one request for the lock.

| Option | Why it fails |
|---|---|
| Commit before the first row | The VFS has none of the pages, and a later error of the statement must still roll it back |
| Refuse at the lock whatever could fail later | The node can fail after any check |
| Refuse `RETURNING` and blob writes outside a transaction | `get()` and `all()` make the same calls up to that point, so this refuses the ordinary inserts of Drizzle, Django and SQLAlchemy |
| Fail the connection's next statement | The program already has its ID, and a program that did get the error would get a second one |

**Test.** `returning_get_hides_failed_commit.py` in `tests/known_issues`.
