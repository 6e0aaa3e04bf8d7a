# An empty `-wal` file hid a hot journal

**Found by** a model tester of the SQLite fixes. An import stored uncommitted rows.

**Cause.** It copied only the `-wal` file for recovery.

**Fix.** It copies both files.

**Test.** `local_files::roll_back_a_hot_journal_beside_an_empty_wal`.

**Cost.** None was measured.
