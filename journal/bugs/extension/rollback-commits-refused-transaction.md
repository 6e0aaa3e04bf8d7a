# The rollback of a refused transaction commits its attached branch

**Found by** a model tester of the clients. A transaction wrote 3 MB to an attached branch, and then a blob of the local main database. `COMMIT`
failed, and the branch's write was stored.

**Cause.** After the spill, and without a statement that writes to the file, only the branch's first phase could refuse the commit. The rollback then
synced the branch without restoring its change counter, which the extension took for a commit.

**Fix.** After a refusal, no sync commits that transaction.

**Still open.** If the local file is in WAL mode, it has committed before that refusal, so only its half is stored. Refusing earlier needs the commit
hook in every transaction that spills, which would replace the application's hook. That was not built.

**Test.** `cached_pages::commit_nothing_in_the_rollback_of_a_refused_commit` in the extension tests failed without the fix.
