# `VACUUM INTO` from a branch did not sync its output

**Found by** a model tester of the connectors. A trace showed no `fsync` of the copy, even with `synchronous = full`.

**Cause.** The output inherits the source's setting, which the extension keeps `off` so that SQLite creates no super-journal.

**Fix.** The VFS syncs the first commit of each local database that was empty when it was opened. Without the forced setting, a
write to a branch and a local file would fail at the super-journal, where no file can keep the cause for `PRAGMA pagefork_error`.

**Cost.** One sync for each new local database on a branch's connection.

**Test.** `sync_the_output_of_vacuum_into` in the extension tests.
