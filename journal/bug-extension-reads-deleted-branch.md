# The extension's transaction read a deleted branch

**Found by** a model tester of production setups. 15 s after a reset, deletion or purge, an open transaction read 5,000 rows of a table that
it had not touched.

**Cause.** Only the request for the lock checked the timeline.

**Fix.** A read repeats the lookup once a second, as a Hrana statement does.

**Still open.** A statement whose pages are all cached in the program sends no request, and for pages in SQLite's own cache it does not call
the extension at all. `tests/known_issues/extension_reads_cached_pages_after_reset.py` shows that.

**Test.** `drivers::fail_reads_after_a_reset_or_deletion` in the extension tests.

**Cost.** One lookup a second while a transaction reads.
