# A commit zeroed rows that a corrupt freelist referenced

**Found by** a model tester of imports. After an unchecked import, a transaction wrote to a page that was also on the freelist, and
the commit stored zeros.

**Cause.** To erase [rolled-back rows](../sqlite/deleted-rows-in-free-pages.md), a commit zeroed every written page of the freelist.

**Fix.** It keeps a page that had content before the transaction too, because a free page is zeros. Recording the import's verdict
in the branch lost, because it changes the format.

**Cost.** A free page that was never erased, as in a file of an earlier release, can still keep rolled-back rows until `VACUUM`.

**Remaining.** From reading the code: the extension's commit treats the leaves of every written trunk but the former first one as
newly freed, and zeros them.

**Test.** `corruption::keep_live_pages_of_a_corrupt_freelist_in_a_commit` in the transfer tests.

**Later.** [export-without-deleted-values.md](../../decisions/export-without-deleted-values.md) decides what was open here.
