# Without the client's header, half of a transaction was stored

**Found by** a model reviewer of the inherent limits. A proxy removed `x-libsql-client-version`. A script of Python's `libsql` left a transaction open, and
the next `INSERT` committed alone.

**Cause.** The node could not recognize the client, so its `close` rolled the transaction back. The client still assumed a transaction, and sent no
`BEGIN`.

**Fix.** In a transaction, the `close` of a Hrana 3 pipeline of one request, `get_autocommit` and `close` still rolls back, but fails and returns the baton
of an aborted stream. The client keeps a baton after that error, so its later statements fail, with a message that names the header.

**Cost.** Another client that sends that pipeline gets the error too. Its transaction is rolled back as before. Python's `rollback()` sends nothing in that
state, so the program must reconnect.

**Test.** `session_urls::abort_a_transaction_that_a_client_without_its_header_closes` in the Hrana tests failed without the fix.
