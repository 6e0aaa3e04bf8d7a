# The extension's `COMMIT` applies, and then fails

**Found by** a model tester of the clients. With `page_size = 1024`, a transaction undid a write that had spilled, and committed while another writer
waited. `COMMIT` returned `SQLITE_IOERR_LOCK`, and its row was stored.

**Cause.** The node reported a size that was rounded up to whole stored pages. The extension truncates the file to the header's size before it
commits, so SQLite extended it again in its second phase. That write needed the lock, and became a second commit.

**Fix.** The node reports the header's size. That also corrects installed extensions.

**Test.** `cached_pages::commit_once_after_an_undone_spill` in the extension tests failed without the fix.
