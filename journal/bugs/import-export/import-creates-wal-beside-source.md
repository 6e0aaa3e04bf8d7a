# An import created a `-wal` beside its source

**Found by** a model tester of the operator's tools. The file belonged to the importing user, so the application could no longer
write.

**Cause.** The application's last connection deleted `-wal` between the import's check and its first read, and SQLite creates that
file even for a read-only connection.

**Fix.** The import takes SQLite's shared file lock before it reads the header and looks for the files. Deleting the log and
changing the journal mode need the exclusive lock. An application that closes meanwhile leaves its own `-wal`, as with any other
reader.

**Test.** `local_files::create_no_wal_after_the_last_connection_closes` in the transfer tests.
