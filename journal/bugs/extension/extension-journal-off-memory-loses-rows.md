# A temporary database without a journal does not roll back

**Found by** a model tester of the SQLite fixes. A transaction moved a row from an in-memory database with `journal_mode = off` to
a branch. The branch's commit failed, and the row was in neither.

**Cause.** In that mode SQLite keeps no copy of the old pages, so they are gone before the commit begins.

**Fix.** None; the bug is open. These options were rejected from reading, and not built. A refusal at the commit, or at the
branch's first write, causes the same rollback. The pragma goes only to the file of its own database, which an in-memory database
lacks. An authorizer could refuse it, but would replace the application's, and cannot see a pragma before `ATTACH`. The mode
cannot be changed back from a lock method, because that pragma loads every schema, nor after the transaction has written.

No refusal can precede the loss. Without the extension, SQLite 3.40.1 has no row left after `BEGIN; DELETE FROM queue; ROLLBACK` in such a database, and
that `DELETE` calls no VFS. If it comes first, refusing the branch's write would lose the row in every such transaction, instead of only in one whose commit fails.

**Test.** The known issue `extension_journal_off_memory_loses_rows`.
