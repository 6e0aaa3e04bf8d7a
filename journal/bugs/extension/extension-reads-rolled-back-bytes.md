# The extension reads rolled-back bytes inside another client's row

**Found by** a model tester of the connectors. A connection undid the insert of a long row and committed. It then read 4,092 bytes of that row inside
another client's `zeroblob(8000)`, and its `UPDATE` of another column stored them.

**Cause.** The query node erases a commit's free space, but assumed that the client's cache equals the commit. The other client's page of zeros
equalled the erased page, so it was no change, and the client kept its own bytes.

**Fix.** The node records every page that it modifies after the client's last write, and lists those pages among the changes of the next snapshot.
That also corrects installed extensions. A commit still omits a page that equals its base: the list of changed pages describes stored bytes, and is
right.

**Cost.** A connection fetches a page again if its commit had bytes to erase there, or, with pages below 4,096 bytes, wrote the last stored page. This
was not timed.

**Test.** `cached_pages::read_zeros_in_the_page_of_an_undone_row` in the extension tests failed without the fix. So did
`match_a_local_file_with_reused_pages`, a random comparison in which three connections and a Hrana client undo rows, reuse pages and store zeros.
