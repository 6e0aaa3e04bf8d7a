# A disconnect after pipelined input did not stop the statement

**Found by** a model tester of tenant isolation. An endless `INSERT` still held the lock 130 s after its client had closed the
connection.

**Cause.** hyper does not read the socket while its buffer has bytes of the next request.

**Fix.** Each HTTP connection also polls its socket for `POLLRDHUP` every 5 s.

**Cost.** One system call per connection in 5 s.

**Open.** From reading: a client's FIN cannot arrive behind more input than the socket's buffer holds, and the PostgreSQL relay
was not changed.

**Test.** `stop_a_statement_whose_client_disconnects_after_pipelined_input` in the Hrana tests.
