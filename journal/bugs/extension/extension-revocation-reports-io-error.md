# The extension reported a revoked token as an I/O error

**Found by** a model tester of isolation. A read in an open transaction gave `SQLITE_IOERR_READ` instead of `SQLITE_AUTH`.

**Cause.** Reads used the result codes of writes, because SQLite discards the pages that it has written only after `SQLITE_IOERR` or
`SQLITE_FULL`.

**Fix.** That restriction applies only once SQLite has written to the file. The file also remembers the error, so later reads of the
transaction repeat it after the node has closed the connection. A `COMMIT` still gives `SQLITE_IOERR`.

**Test.** `drivers::report_a_revocation_during_a_read_transaction` in the extension tests.

A suspected remainder did not repeat. 8 s after a revocation, reads and writes in autocommit and in a read transaction, and a read after
`BEGIN IMMEDIATE`, each got `SQLITE_AUTH` twice.
