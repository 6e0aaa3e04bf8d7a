# A lost response to a commit left Python's libsql with `BATON_REUSED` forever

**Found by** a model tester of the Hrana fixes. After a proxy's 504, the connection could neither roll back nor read the outcome.

**Cause.** The client never drops its baton, and the stream's tombstone refused it because its request could commit.

**Fix.** Once the stream has ended, such a baton is accepted for a request of the Rust or Python client whose only statement is `ROLLBACK`. Accepting every request
would have answered statements of a committed transaction with `TRANSACTION_ABORTED`.

**Test.** `test_rollback_after_lost_commit_response` in `tests/clients/python_transactions.py`.

**Cost.** That `ROLLBACK` succeeds whether or not the transaction has committed.
