# A rolled-back statement left rows in free pages

**Found by** a model tester of SQLite. An export contained 2,000 deleted addresses that a failed `INSERT` had once copied.

**Cause.** SQLite does not journal free pages, so a rollback returns them to the freelist with their new content. The erasure
skipped pages that had been free before.

**Fix.** A commit zeros every written page that a written trunk lists. Auto-vacuum can take a page from any trunk, so such a
file's whole freelist is read. An attached branch whose `secure_delete` is lowered inside a transaction can still keep deleted
bytes at the end of a new overflow page.

**Cost.** With incremental auto-vacuum, a commit [can read](../import-export/commit-reads-whole-freelist.md) every trunk page of the freelist.

**Test.** `deleted_rows::erase_free_pages_that_a_rolled_back_statement_filled` in the transfer tests.
