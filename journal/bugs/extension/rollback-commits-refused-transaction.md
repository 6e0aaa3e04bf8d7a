# The rollback of a refused transaction commits its attached branch

**Found by** a model tester of the clients. A transaction wrote 3 MB to an attached branch, and then a blob of the local main database. `COMMIT`
failed, and the branch's write was stored.

**Cause.** After the spill, and without a statement that writes to the file, only the branch's first phase could refuse the commit. The rollback then
synced the branch without restoring its change counter, which the extension took for a commit.

**Fix.** After a refusal, no sync commits that transaction.

A local file in WAL mode had committed before that refusal, so only its half was stored. While an attached branch has its exclusive lock, the open
journal of each earlier local database now refuses writes. The extension replaces that journal's `xWrite` and `xClose` for this. A commit hook in every
transaction that spills would have replaced the application's, and without spills a large copy would stay in memory.

A model tester of that fix wrote to a file whose WAL SQLite opened only after the spill, as it does after `PRAGMA journal_mode = wal` with no read since. If an
earlier file's header says WAL and its journal is not open, a spill now installs the commit hook. Opening the WAL with a query lost, because it would run inside
the spill, and its failure would roll the transaction back there.

**Cost.** Another connection that shares the local file's cache cannot write to it during that time. A spill beside an unopened WAL replaces the application's commit hook.

**Still open.** Another connection can switch the local file to WAL mode after the spill: `extension_refused_commit_changes_converted_file.py` in `tests/known_issues`.
Only a commit hook in every transaction that spills beside a local file would refuse that.

**Test.** `cached_pages::commit_nothing_in_the_rollback_of_a_refused_commit`, `commit_nothing_to_a_local_wal_file_in_a_refused_commit` and
`commit_nothing_to_a_wal_file_that_opens_after_a_spill` in the
extension tests each failed without its fix.
