# COMMIT succeeded although the attached branch refused it

**Found by** a model tester of SQLite and the extension. After one small commit, a transaction read a few tables and moved a row
to a branch that was at its quota. `COMMIT` succeeded, and the row was in neither database.

**Cause.** The extension tells a commit from a rollback by the header's incremented change counter. The query node omitted the
first page when only that counter had changed. Once the client's cache had evicted the page, it compared with the older stored
counter, missed the commit in the first phase, and committed in the second, whose errors SQLite ignores with a super-journal.

**Fix.** A commit from the extension stores the counter. The [refusal](extension-split-transaction.md) of a second persistent
database alone would have left the same loss for an in-memory one.

**Test.** `recognize_a_commit_after_the_header_was_evicted` in `tests/system/sqlite/extension`, which failed without the fix.

**Cost.** Each such commit logs one more delta, of a few bytes.
