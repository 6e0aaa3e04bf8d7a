# `serialize()` returns zeros for live pages

**Found by** a model tester of the clients. Python's `serialize()` succeeded with zeros for the root of a refused index, and for 46 of 50 pages after its
query node was killed.

**Cause.** `sqlite3_serialize` fills each page that it cannot read with zeros, and returns no error.

**Fix.** Outside a transaction, the extension lets that function read a refused root. It recognizes the call by its only active statement, `PRAGMA
page_count`, and discards the pager's cache afterwards.

A model tester of [the validation of reads](extension-reads-deleted-branch.md) then got zeros after a reset. The extension now skips that validation while
the function runs, so the copy is the transaction's snapshot. A shared cache does not tell which connection calls, so the next tester got zeros there. It is now never validated.

**Still open.** SQLite 3.55.0, which the release archive has, fails the call. With 3.40.1, a failed read still gives zeros, and so does a refused root inside a transaction, whose later queries could use the cached page. After its
allocation, the function has no path to an error, so no result of the VFS can fail it. `extension_serializes_zeroed_pages.py` in `tests/known_issues` shows
that.

**Test.** `indexes::refuse_writes_outside_a_dependent_partial_index_in_system_library` in the extension tests opens such a copy.
`drivers::serialize_the_snapshot_after_a_reset` failed without the second fix.
