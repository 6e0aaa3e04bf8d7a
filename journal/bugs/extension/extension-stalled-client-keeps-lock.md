# An extension client that stopped reading kept the write lock

**Found by** a model tester of SQLite. Its link stopped in the middle of a response, and another writer got `SQLITE_BUSY` after 60
s.

**Cause.** Only the wait for a request had the idle timeouts.

**Fix.** Sending a response has the same ones: the lock is released after 10 s, and the socket closes after 10 minutes.

**Test.** `time_out_a_response_that_the_client_does_not_read` checks the timeouts in virtual time.
