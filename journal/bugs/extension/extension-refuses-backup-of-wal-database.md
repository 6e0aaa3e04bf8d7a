# The backup API could not copy a WAL database into a branch

**Found by** a model tester of the connectors. The commit failed with `SQLITE_IOERR`.

**Cause.** A backup copies the header's format versions, and the node refuses a header in WAL mode.

**Fix.** The extension writes 1 for both, and makes the pager discard its copy. The backup has read its source through SQLite, so
it includes the commits in the `-wal` file.

**Test.** `back_up_a_wal_database_into_a_branch` in the extension tests.
