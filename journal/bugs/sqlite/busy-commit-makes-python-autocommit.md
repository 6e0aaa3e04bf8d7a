# Python's libsql lost track of a transaction whose commit failed

**Found by** a model tester of the clients. After `commit()` failed with `SQLITE_BUSY`, the next `UPDATE` ran in autocommit.

**Cause.** The client sends `COMMIT`, `get_autocommit` and `close` together, and applies that answer to its next stream.

**Fix.** In exactly that pipeline, a failed statement rolls the transaction back before `get_autocommit`. A first fix, in which `close`
failed, [caused a worse bug](failed-commit-is-committed-later.md).

**Test.** `control_statements::end_the_transaction_of_a_failed_commit_before_a_close` in the Hrana tests.

**Cost.** A repeated `commit()` [does nothing and reports no error](repeated-commit-reports-success.md).
