# The extension's repeated `RELEASE` reported success without its rows

**Found by** repeating [the engine's bug](../sqlite/failed-release-then-commit-loses-writes.md) through the extension. The `RELEASE` of an outermost savepoint got
`SQLITE_FULL` at the storage quota, and a second one succeeded.

**Cause.** `OP_Savepoint` keeps the savepoint and clears the autocommit flag after the failed commit has rolled back. The second `RELEASE` calls no method of the VFS.

**Fix.** When a branch fails during a `RELEASE`, the extension installs a trace callback that interrupts [each `RELEASE`, `COMMIT` and `END`](writes-after-failed-release-autocommit.md) until the application runs
`ROLLBACK` or `ROLLBACK TO`, or is in autocommit.

| Option that lost | Reason |
|---|---|
| Run `ROLLBACK` from a profile callback | It must be installed before the statement starts, so it would replace every application's callback |
| Fail the commit with `SQLITE_BUSY`, which keeps the transaction | It hides a full quota and an unknown outcome |
| A commit hook or an authorizer | SQLite calls no hook for an empty transaction, and the application's authorizer may be a security boundary |

**Cost.** That failure removes the application's trace and profile callbacks. A `ROLLBACK TO` of an inner savepoint needed [a later fix](extension-inner-rollback-loses-writes.md).

**Test.** `drivers::abort_a_savepoint_transaction_whose_release_fails` in the extension tests failed without the fix.
