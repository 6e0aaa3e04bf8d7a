# A retry on an empty branch bypassed the extension's refusal

**Found by** a model tester of the [refusal](extension-split-transaction.md). The second attempt of a refused move into an empty branch
committed the local file first, and lost the row when the branch was at its quota.

**Cause.** A rollback to an empty file leaves SQLite's change counter as it was, so the retry wrote 2 over 0. The extension did not
recognize the commit in the first phase, and the second phase ignored the refusal.

**Fix.** Any write of an empty file's header is a commit, and the second phase refuses too.

**Test.** `refuse_a_retry_on_an_empty_branch_again` in `tests/system/sqlite/extension`, which failed without the fix. The fix has no cost.
