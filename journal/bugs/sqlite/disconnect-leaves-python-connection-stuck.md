# A cancelled request left Python's libsql with `BATON_REUSED` forever

**Found by** a model tester of the Hrana fixes. After a proxy's timeout in a transaction, `rollback()` and every later call failed.

**Cause.** The client never drops its baton, and the stream's tombstone refused every used one because its request might have committed.

**Fix.** A stream records its last request that could commit. Once the stream is gone, a later baton resumes it as aborted.

**Test.** `aborts::abort_a_transaction_whose_client_disconnected` in the Hrana tests.

**Cost.** The SQL of each HTTP request in a transaction is tokenized once more.
