# Rolled-back rows stayed after the end of a long row

**Found by** a model tester of the operator's tools, with a fuzzer. An export contained 19 KB of deleted rows that a rolled-back savepoint
had copied.

**Cause.** A savepoint does not journal a page from the freelist. If the transaction has also freed that page, SQLite reuses it without
zeroing it, and the erasure left overflow pages alone.

**Fix.** A commit that has written a last overflow page follows the lists of the long rows in its written pages, and zeros their unused
ends. A free page can keep cells that claim another row's pages, so before it zeros anything it reads the whole freelist, and requires that
no two rows share a page.

**Test.** `deleted_rows::erase_rolled_back_rows_after_the_end_of_a_long_row` in the transfer tests.

**Cost.** Such a commit reads its written pages once more, and its overflow pages twice. This was not measured.
