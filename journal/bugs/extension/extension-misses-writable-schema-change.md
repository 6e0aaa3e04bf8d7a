# An open connection missed a change through `writable_schema`

**Found by** a model tester of the clients. Hrana changed a column's default without a new cookie, and an open connection of the extension stored the
former default.

**Cause.** The extension reloads its schema only for a new cookie or file ID.

**Fix.** A commit that changes a page of `sqlite_schema` and keeps the cookie now increments the import counter, which is part of the file ID. That covers
edits through the extension too, and works with installed extensions. Raising the stored cookie instead would change `PRAGMA schema_version` behind the
writer's pager.

**Cost.** A connection of the extension lists the schema's pages at its first commit after each change of the schema, and compares those that it has
written at every commit. The counter has 8 bits, so a connection that is idle during exactly 256 edits misses them.

**Test.** `cached_pages::reload_the_schema_after_an_edit_that_keeps_the_cookie` in the extension tests failed without the fix.
