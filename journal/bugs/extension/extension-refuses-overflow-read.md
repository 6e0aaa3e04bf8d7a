# The extension refused a long row because of another table's index

**Found by** a model tester of the clients. With SQLite 3.46, one of 1,000 long rows gave `SQLITE_IOERR`.

**Cause.** `SQLITE_DIRECT_OVERFLOW_READ` reads a part of a page. The extension took each read's length for the page size, and so computed the number of a
refused root page.

**Fix.** Only a read of the header's page size can be that of a root.

**Test.** `indexes::read_a_part_of_a_page_beside_a_refused_index` in the extension tests failed without the fix.
