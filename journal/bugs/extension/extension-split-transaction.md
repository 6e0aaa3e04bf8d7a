# Rows moved between a branch and a local file ended up in neither

**Found by** a model tester of SQLite and the extension, in three forms. The manual admitted the third.

| Trigger | Result |
|---|---|
| The local file's disk is full at `COMMIT` | The file rolled back, and the branch's `DELETE` stayed |
| The file has `journal_mode = OFF`, and the branch is at its quota | The branch rolled back, and the file's `DELETE` stayed |
| The program is killed before it deletes the file's journal | The branch had committed, and recovery rolled the file back |

**Cause.** The extension took part in SQLite's two-phase commit with a step that cannot be undone. Each earlier fix moved that
step or refused one more combination, which only moved the window.

**Fix.** A transaction that writes to a branch and to any other database with a file name is refused before either commits.
A real prepare step in the log would need a coordinator that recovers a client's crash, so it was not built.

The `temp` database had the same fault: once it has spilled, its first phase writes to a file after a main branch has committed.
Such a branch now commits in the second phase, where it is the first and SQLite reports its error. If an earlier database is also
written, no phase is safe, and the transaction is refused.

**Tests.** `refuse_to_write_a_branch_and_another_persistent_database` and `roll_back_the_branch_when_a_temporary_file_cannot_commit`
in `tests/system/sqlite/extension`. Both failed without the fix.

**Cost.** A documented use is withdrawn: a move takes two transactions. SQLite does not tell a VFS whether a locked database has
changed, so `BEGIN IMMEDIATE` needs `mode=ro` on a file that is only read.

A temporary database with `journal_mode = OFF` still keeps its changes after a failed commit. SQLite has then already overwritten its
pages, so no VFS can restore them.
