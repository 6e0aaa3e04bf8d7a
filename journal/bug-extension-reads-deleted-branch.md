# The extension's transaction read a deleted branch

**Found by** a model tester of production setups. 15 s after a reset, deletion or purge, an open transaction read 5,000 rows of a table that
it had not touched.

**Cause.** Only the request for the lock checked the timeline.

**Still open.** Repeating the lookup once a second was tried and undone, because the failed read
[ended the transaction](bug-extension-read-ends-transaction-after-reset.md). A statement whose pages are all cached sends no request anyway.
`extension_reads_deleted_branch.py` and `extension_reads_cached_pages_after_reset.py` in `tests/known_issues` show it.
