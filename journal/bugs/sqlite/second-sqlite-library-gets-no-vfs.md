# A second SQLite library loaded the extension without effect

**Found by** a model tester of the connectors. The load succeeded, and opening a branch gave `no such vfs`.

**Cause.** The extension keeps one host's API table for the process.

**Fix.** A load with another table fails, with the advice to load a copy of the file. A table for each host would have to reach
every callback.

**Test.** `refuse_a_second_sqlite_library` in the extension tests.
