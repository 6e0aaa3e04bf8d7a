# `PRAGMA data_version` did not fix the snapshot

**Found by** a model tester of SQLite. A transaction validated its cache with the pragma, and then overwrote another client's commit.

**Cause.** The emulation read no table, so the first write took a new snapshot.

**Fix.** It selects from `sqlite_schema`, which begins a read as the pragma does in SQLite.

**Test.** `deferred_transactions::keep_the_snapshot_that_data_version_reported` in the Hrana tests. The fix has no cost.
