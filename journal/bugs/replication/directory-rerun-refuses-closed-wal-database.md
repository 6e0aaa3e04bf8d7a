# A second `import --directory` refused an unchanged database

**Found by** a model tester of the operator's tools. A database in WAL mode was open during the first run and closed during the second, which
reported that the tenant's content differs.

**Cause.** An open database is copied with SQLite's backup, which writes its own change counter, schema cookie and version number. A closed one is read in place.

**Fix.** The comparison ignores those header fields. Normalizing them in the upload lost, because earlier imports would then differ.

**Cost.** A rerun computes two checksums of the branch instead of one.

**Test.** `directory::recognize_a_wal_database_that_was_closed_after_its_import` in the transfer tests failed without the fix.
