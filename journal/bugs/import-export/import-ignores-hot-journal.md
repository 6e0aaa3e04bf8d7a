# An import ignores a hot journal beside a WAL-mode header

**Found by** a model tester of the clients. A `.backup` from a database in WAL mode died before it deleted its journal. The import stored the rows of
that uncommitted backup.

**Cause.** The backup had copied its source's WAL flags, so the import opened the file with `immutable=1`, which skips the journal.

**Fix.** The import copies such a file with its journal, and lets SQLite recover the copy.

**Test.** `local_files::roll_back_a_hot_journal_beside_a_wal_mode_header` in the transfer tests failed without the fix.
