# An attached branch read a stale snapshot after `SQLITE_BUSY`

**Found by** a model tester of the lock and index fixes.
After a new trace callback, a write that got `SQLITE_BUSY`, and `PRAGMA locking_mode = exclusive`, reads missed acknowledged commits.

**Cause.** The shared lock after `SQLITE_BUSY` skipped the extension's pragmas until the profile callback reported the statement's
end. A trace callback disables that callback.

**Fix.** Reverted: every shared lock runs the pragmas. SQLite does not tell a VFS whether a lock is a retry. A statement's address
and run count do not identify it, because a new statement can have both.

**Cost.** [The busy timeout of an attached branch](attached-branch-ignores-busy-timeout.md) did not end, as in 35b8736,
until its second fix.

**Test.** `read_the_head_of_an_attached_branch_after_busy` in the extension tests.
