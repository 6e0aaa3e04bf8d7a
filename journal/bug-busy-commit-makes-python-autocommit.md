# Python's libsql lost track of a transaction whose commit failed

**Found by** a model tester of the clients, in two forms. After `commit()` failed with `SQLITE_BUSY`, the next `UPDATE` ran in autocommit.
After it failed with `unavailable`, a repeated `commit()` succeeded with nothing committed.

**Cause.** The client sends `COMMIT`, `get_autocommit` and `close` together, and applies that answer to its next stream.

**Fix.** In exactly that pipeline, `close` fails with the statement's error, so the client keeps its baton. An open transaction continues,
as on a local file. One that the commit rolled back is aborted. A transaction that began in the same request is rolled back before
`get_autocommit`.

**Rejected.** Answering `true` before a `close` fixes the first form, but extends the second to `SQLITE_BUSY`, whose usual remedy is a retry.

**Tests.** `control_statements::keep_the_stream_of_a_commit_that_can_be_repeated` and `fail_the_repetition_of_a_commit_that_rolled_back`
in the Hrana tests.

**Cost.** A `close` can fail, and the program must call `rollback()` before its next transaction. After `TRANSACTION_ABORTED` or
`outcome_unknown` the stream closes, so a further `commit()` does nothing.
