# An export replaced a file that had gained a `-wal`

**Found by** a model tester of the operator's tools. An application opened the old file during `export --force`, and SQLite
applied its log to the new one.

**Cause.** The check for `-wal` and `-journal` ran only before the download.

**Fix.** It runs again after the sync, just before the rename. A lock would not close the remaining interval, because a connection
that has opened the old file without reading it holds none. The fix has no cost.

**Test.** `local_files::keep_a_file_that_gets_a_wal_during_the_export` in the transfer tests.
