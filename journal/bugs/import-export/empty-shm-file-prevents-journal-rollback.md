# An import refused a hot journal beside empty `-wal` and `-shm` files

**Found by** a model tester of [an earlier fix](empty-wal-file-hides-hot-journal.md). It reported `attempt to write a readonly database`. Stock SQLite opens that file.

**Cause.** With both files, the import reads in place, and a read-only connection cannot roll a journal back.

**Fix.** After `SQLITE_READONLY_ROLLBACK` it recovers a copy, as it does without those files.

**Test.** `local_files::roll_back_a_hot_journal_beside_an_empty_wal_and_shm`.

**Cost.** None.
