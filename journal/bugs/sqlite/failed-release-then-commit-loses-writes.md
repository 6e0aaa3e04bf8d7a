# A repeated `RELEASE` reported success without its rows

**Found by** a model tester of the SQLite engine. A transaction began with `SAVEPOINT work`, and its `RELEASE work` failed in the log, after a
leader change or at the storage quota. A second `RELEASE work` succeeded and stored nothing. Later statements committed without the earlier ones.

**Cause.** The VFS fails a commit with an I/O error, so SQLite rolls back. `OP_Savepoint` then clears the autocommit flag again and keeps the
savepoint. The stream detects an abort by that flag.

**Fix.** If a failed statement has ended the write transaction, but the connection is not in autocommit, the engine runs `ROLLBACK`. The
stream is then aborted until the client rolls back.

**Test.** `transactions::end_a_savepoint_transaction_whose_commit_fails` in the engine's tests.
