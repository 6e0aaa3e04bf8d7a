# An import zeroed rows that a corrupt freelist referenced

**Found by** model testers of deletion and of the operator's tools. A freelist entry named a live overflow page, and 4,092 bytes
of the row became zeros. It took `--skip-integrity-check`, a `PUT`, or an index with an application's collation, for which the
check fell back to single tables and omitted the freelist.

**Cause.** The erasure of free space trusted any freelist that was consistent with itself.

**Fix.** `PageReferenceCheck` compares the freelist with the pages that `dbstat` lists, which needs no collation. If a page has
two references, a checked import is refused, an unchecked one erases nothing, and a `PUT` omits its second commit and reports
that. The query node stores the command's upload unchanged. Never erasing in an unchecked import would have leaked the deleted
rows of intact files.

**Cost.** One more pass over the B-trees in the command, and in a `PUT` that needs its second commit.

**Tests.** The three tests of a corrupt freelist in `corruption` of the transfer tests.
