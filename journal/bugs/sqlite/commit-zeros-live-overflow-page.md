# With small pages, an unrelated commit zeros part of a committed row

**Found by** a model tester of the clients. With `page_size = 1024`, a transaction undid the insert of a long row and committed. After two more
inserts into other tables, 130 bytes of the first of them were zeros. No statement failed, and `integrity_check` said `ok`.

**Cause.** The file's size is rounded up to whole stored pages, so the leaf of the undone row stayed in the last stored page, after the database's
end. The erasure took every SQLite page of a written stored page for a live one. It followed the dead cell to an overflow page that another row had
reused, and zeroed what it took for the unused end.

**Fix.** The erasure takes the database's size from its header and ignores every later page, also those that earlier releases have stored. It zeros
the rest of the last stored page whenever that page is written. Bytes that were already zeroed can be read only from the history before that commit.

**Test.** Both tests of `small_pages.rs` in the engine tests failed without the fix.
