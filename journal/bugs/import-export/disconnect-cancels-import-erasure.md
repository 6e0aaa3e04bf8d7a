# A disconnect cancelled the erasure of an upload's free pages

**Found by** a model tester's reading of the code. A client that closed its connection after the first commit of a `PUT` left the
file's deleted rows on the branch.

**Cause.** Both commits ran in the request's future.

**Fix.** They run in a detached task. A query node that fails between them still leaves the free pages, and its client gets no
success. The fix has no cost.

**Test.** `deleted_rows::erase_free_pages_of_an_upload_after_a_disconnect` in the transfer tests.
